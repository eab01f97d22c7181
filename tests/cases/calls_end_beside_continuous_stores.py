#!/usr/bin/env python3
"""One process keeps storing to a mapping of a file. Another process of the same mount makes each call that holds the
file's inode lock in the kernel. Control: a local directory.
Right outcome: every call returns while the stores go on."""

import mmap
import os
import threading
from multiprocessing.synchronize import Event
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

CALL_TIMEOUT_SECONDS = 30


def store_continuously(path: Path, is_mapped: Event, is_stopped: Event) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        is_mapped.set()
        while not is_stopped.is_set():
            for counter in range(1000):
                mapping[:8] = b"%08d" % counter


def make_calls(path: Path, completed_calls: list[str]) -> None:
    other_path = path.with_name("other")
    with open(path, "r+b", buffering=0) as file:
        calls = {
            "fsync": lambda: os.fsync(file),
            "write": lambda: os.pwrite(file.fileno(), b"x", 100),
            "ftruncate": lambda: file.truncate(8192),
            "fchmod": lambda: os.fchmod(file.fileno(), 0o600),
            "setxattr": lambda: os.setxattr(path, "user.key", b"value"),
            "link": lambda: os.link(path, other_path),
            "unlink": lambda: os.unlink(path),
            "rename": lambda: os.rename(other_path, path),
        }
        for name, call in list(calls.items()) * 3:
            call()
            completed_calls.append(name)
    completed_calls.append("close")


def check_calls(work_directory: Path) -> Result:
    path = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin") / "file"
    path.write_bytes(bytes(4096))
    is_mapped, is_stopped = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()
    storer = PROCESS_CONTEXT.Process(target=store_continuously, args=(path, is_mapped, is_stopped))
    storer.start()
    is_mapped.wait()
    completed_calls: list[str] = []
    caller = threading.Thread(target=make_calls, args=(path, completed_calls))
    caller.start()
    caller.join(CALL_TIMEOUT_SECONDS)
    calls_in_time = list(completed_calls)
    is_stopped.set()
    storer.join()
    caller.join()
    return Result("close" in calls_in_time, f"calls that returned beside the stores: {calls_in_time}")


run_case(check_calls)
