#!/usr/bin/env python3
"""A process appends a record with one writev. Its last buffer is a mapped page that takes 4 s to load. Meanwhile another
process of that mount creates a directory, and a second mount then appends a line. Control: the page takes 1 s.
Right outcome: the record is contiguous."""

import mmap
import os
import signal
import subprocess
import threading
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, wait_until

STALL_SECONDS = 1 if IS_CONTROL else 4
BUFFERS = [b"a" * 10] * 256
LAST_BUFFER = b"end of the record\n"
OTHER_LINE = b"line of the second mount\n"


def append_record(path: Path, source_path: Path, source_mount_pid: int, has_started: Event) -> None:
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.kill(source_mount_pid, signal.SIGSTOP)
    threading.Timer(STALL_SECONDS, os.kill, (source_mount_pid, signal.SIGCONT)).start()
    time.sleep(0.1)
    has_started.set()
    os.writev(descriptor, [*BUFFERS, mapping])
    os.close(descriptor)


def check_record(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 3")
    first, second, third = (cluster.get_mount("austin", index) for index in range(3))
    if os.environ.get("PID_NAMESPACE") == "1":
        first = work_directory / "container"
        first.mkdir()
        command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", first]
        subprocess.Popen(["unshare", "--pid", "--fork", *command], stderr=subprocess.DEVNULL)
        assert wait_until(first.is_mount, 20)
    (first / "log").touch()
    (first / "source").write_bytes(LAST_BUFFER)
    (mount_pid,), has_started = find_processes(third), PROCESS_CONTEXT.Event()
    writer = PROCESS_CONTEXT.Process(target=append_record, args=(first / "log", third / "source", mount_pid, has_started))
    writer.start()
    assert has_started.wait(20)
    time.sleep(0.3)
    (first / "directory").mkdir()
    with (second / "log").open("ab") as log:
        log.write(OTHER_LINE)
    writer.join()
    lines = (second / "log").read_bytes().splitlines(keepends=True)
    return Result(sorted(lines) == [b"".join(BUFFERS) + LAST_BUFFER, OTHER_LINE], f"lengths={list(map(len, lines))}")


run_case(check_record)
