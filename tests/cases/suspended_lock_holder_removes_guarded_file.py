#!/usr/bin/env python3
"""A job holds a lock when its mount is stopped together with its clocks (suspended-clock.c), as in a paused virtual machine. Another mount gets
the lock, and saves `list`. The job removes that file as its mount resumes. Control: the clocks keep running.
Right outcome: the removal fails, and the file stays."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_file(work_directory: Path) -> Result:
    library, suspension_path, mount = (work_directory / name for name in ("suspended-clock.so", "suspension", "suspended"))
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("suspended-clock.c"), "-ldl")
    suspension_path.write_bytes(bytes(8))
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    other_mount = cluster.get_mount("austin")
    mount.mkdir()
    process = subprocess.Popen(
        [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount],
        stderr=subprocess.DEVNULL,
        env={**os.environ, "LD_PRELOAD": str(library), "SUSPENSION_PATH": str(suspension_path)},
    )
    assert wait_until(mount.is_mount, 60)
    (other_mount / "list").touch()
    fcntl.flock(os.open(mount / "lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    stop_time = time.monotonic_ns()
    fcntl.flock(os.open(other_mount / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    (other_mount / "list").write_text("saved under the lock")
    with ThreadPoolExecutor() as executor, suspension_path.open("r+b", buffering=0) as suspension:
        removal = executor.submit((mount / "list").unlink)
        suspension.write(struct.pack("q", 0 if IS_CONTROL else time.monotonic_ns() - stop_time - 100_000_000))
        process.send_signal(signal.SIGCONT)
        error = removal.exception()
    has_file = (other_mount / "list").exists()
    return Result(error is not None and has_file, f"{error=}, {has_file=}")


run_case(check_file, commands=["gcc"])
