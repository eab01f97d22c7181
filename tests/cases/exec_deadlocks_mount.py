#!/usr/bin/env python3
"""A job writes 200 files that it has opened with O_RDWR | O_CLOEXEC, and starts /bin/true while its writer is at work.
The writer is a forked process, which stands for a thread of a program without Python's global lock. No file is mapped.
Needs a kernel whose execve closes descriptors under exec_update_lock, such as Debian's 6.1.0-47.
Control: the files are opened with O_WRONLY. Right outcome: each /bin/true ends within 60 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

FILE_COUNT = 200
SPAWN_COUNT = 3
TIMEOUT_SECONDS = 60


def write_files(descriptors: list[int]) -> None:
    while True:
        for descriptor in descriptors:
            os.write(descriptor, b"line\n")


def count_blocked_threads(cluster: Cluster) -> int:
    """Counts the threads of the mount that wait in the open of /proc/PID/maps."""
    pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if "mount" in arguments)
    return sum("mm_access" in (task / "stack").read_text() for task in Path(f"/proc/{pid}/task").iterdir())


def can_read_file(path: Path) -> bool:
    reader = PROCESS_CONTEXT.Process(target=path.read_bytes)
    reader.start()
    reader.join(20)
    return reader.exitcode == 0


def check_spawns(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount = cluster.get_mount("austin")
    (mount / "unrelated").write_bytes(os.urandom(4 * MIB))
    flags = os.O_CREAT | os.O_CLOEXEC | (os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    descriptors = [os.open(mount / f"output-{index}", flags, 0o644) for index in range(FILE_COUNT)]
    PROCESS_CONTEXT.Process(target=write_files, args=(descriptors,)).start()
    time.sleep(1)
    for index in range(SPAWN_COUNT):
        child = PROCESS_CONTEXT.Process(target=lambda: os.waitpid(os.posix_spawn("/bin/true", ["true"], {}), 0))
        child.start()
        child.join(TIMEOUT_SECONDS)
        if child.is_alive():
            return Result(
                False,
                f"execve {index} exceeded {TIMEOUT_SECONDS} s; blocked_thread_count={count_blocked_threads(cluster)}; "
                f"an unrelated file was read within 20 s: {can_read_file(mount / 'unrelated')}",
            )
    return Result(True, f"all {SPAWN_COUNT} programs ended")


run_case(check_spawns, needs_root=True)
