#!/usr/bin/env python3
"""A program stores to 200 mapped files and calls `mkdir`, in a loop. Its mount gets SIGABRT, as from a panic. Control: SIGKILL.
Right outcome: the program's call fails, on each of 8 mounts."""

import contextlib
import itertools
import mmap
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, run_command, wait_until

FILE_COUNT = 200
MOUNT_COUNT = 8


def store_in_loop(directory: Path) -> None:
    mappings = []
    for index in range(FILE_COUNT):
        with (directory / f"file-{index}").open("w+b") as file:
            file.truncate(mmap.PAGESIZE)
            mappings.append(mmap.mmap(file.fileno(), 0))
    with contextlib.suppress(OSError):
        for number in itertools.count():
            for mapping in mappings:
                mapping[0] = number % 256
            (directory / f"marker-{number}").mkdir()
    os._exit(0)


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --shards 2 --mounts {MOUNT_COUNT}")
    for index in range(MOUNT_COUNT):
        mount = cluster.get_mount("austin", index)
        directory, (pid,) = mount / f"job-{index}", find_processes(mount)
        directory.mkdir()
        job = PROCESS_CONTEXT.Process(target=store_in_loop, args=(directory,))
        job.start()
        assert wait_until((directory / "marker-3").exists, 60)
        time.sleep(0.3)
        os.kill(pid, signal.SIGKILL if IS_CONTROL else signal.SIGABRT)
        job.join(20)
        if job.is_alive():
            run_command("umount", "--force", "--no-canonicalize", mount, check=False)
            return Result(False, f"the job of mount {index} still waits 20 s after the signal")
    return Result(True, f"the jobs of {MOUNT_COUNT} mounts have ended")


run_case(check_jobs, commands=["umount"], needs_root=True)
