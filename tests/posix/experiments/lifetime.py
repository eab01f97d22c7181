"""The end of a mount that makes system calls on itself."""

import os
import select
import signal
from pathlib import Path

from fixture import LIBC, MIB, count_rounds, create_file, map_shared, register_experiment, start_function

EXIT_TIMEOUT = 20
MAX_SAMPLE_COUNT = 10_000


def has_blocked_notification(process_id):
    return any("(blocking) D" in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/stat"))


def wait_for_exit(process_descriptor):
    return bool(select.select([process_descriptor], [], [], EXIT_TIMEOUT)[0])


@register_experiment()
def check_unmount_ends_process(cluster):
    first, second = create_file(cluster, b"data")
    descriptor, process = os.open(first, os.O_RDONLY), os.pidfd_open(cluster.processes[0].pid)
    for number in count_rounds():
        os.truncate(second, number)
        assert os.lseek(descriptor, 0, os.SEEK_END) == number
    os.close(descriptor)
    status = LIBC.umount(bytes(cluster.mount_points[0]))
    has_exited = wait_for_exit(process)
    return status == 0 and has_exited, f"{status=} {has_exited=}"


@register_experiment()
def check_killed_mount_ends(cluster):
    """The mount is killed during an invalidation, which waits for the write-backs that only the mount could answer."""
    first, second = create_file(cluster, bytes(16 * MIB))
    writer = os.open(second, os.O_WRONLY)
    words, process = map_shared(os.open(first, os.O_RDWR), 16 * MIB), os.pidfd_open(cluster.processes[0].pid)
    words[::512] = range(len(words) // 512)
    start_function(os.write, writer, b"new")
    if not any(has_blocked_notification(cluster.processes[0].pid) for _ in range(MAX_SAMPLE_COUNT)):
        return False, "no invalidation has waited"
    os.kill(cluster.processes[0].pid, signal.SIGKILL)
    has_exited = wait_for_exit(process)
    return has_exited, f"{has_exited=}"
