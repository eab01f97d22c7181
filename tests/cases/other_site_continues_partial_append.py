#!/usr/bin/env python3
"""A process at austin appends a record with one `writev`, whose last buffer is a mapped page that is slow to load. Meanwhile another process of that
mount creates a directory, and munich appends a line once it has that. Control: the page is not slow.
Right outcome: the log and its conflict copies have only whole lines."""

import mmap
import os
import signal
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, wait_until

BUFFERS = [b"a" * 10] * 256
LAST_BUFFER = b"end of the record\n"
OTHER_LINE = b"line of munich\n"


def append_record(path: Path, source_path: Path, source_mount_pid: int, has_started: Event) -> None:
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    if not IS_CONTROL:
        os.kill(source_mount_pid, signal.SIGSTOP)
        wait_until(lambda: "State:\tT" in Path(f"/proc/{source_mount_pid}/status").read_text(), 10)
    has_started.set()
    os.writev(descriptor, [*BUFFERS, mapping])


def check_lines(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    mount, source_mount, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    (mount / "log").touch()
    (mount / "source").write_bytes(LAST_BUFFER)
    (source_mount_pid,), has_started = find_processes(source_mount), PROCESS_CONTEXT.Event()
    writer = PROCESS_CONTEXT.Process(target=append_record, args=(mount / "log", source_mount / "source", source_mount_pid, has_started))
    writer.start()
    assert has_started.wait(20) and wait_until(lambda: (mount / "log").stat().st_size > 0, 20)
    PROCESS_CONTEXT.Process(target=(mount / "marker").mkdir).start()
    if wait_until((munich / "marker").exists, 20):
        with (munich / "log").open("ab") as log:
            log.write(OTHER_LINE)
    os.kill(source_mount_pid, signal.SIGCONT)
    writer.join()
    cluster.sync_sites()
    lines = {line for path in munich.glob("log*") for line in path.read_bytes().splitlines(keepends=True)}
    return Result(lines <= {b"".join(BUFFERS) + LAST_BUFFER, OTHER_LINE}, f"lengths={sorted(map(len, lines))}")


run_case(check_lines)
