#!/usr/bin/env python3
"""One process waits for a flock, as a standby daemon does. Others create, stat and remove 300,000 files on that mount.
Control: no process waits. Right outcome: the mount then has less than 130 MiB of anonymous memory."""

import fcntl
import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

common.CASE_TIMEOUT_SECONDS = 600
JOB_COUNT = 10
FILES_PER_JOB = 30_000
MAX_MEMORY_MIB = 130


def create_temporary_files(directory: Path) -> None:
    directory.mkdir()
    os.chdir(directory)
    for name in map(str, range(FILES_PER_JOB)):
        os.mknod(name)
        os.stat(name)
        os.unlink(name)


def check_memory(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount = cluster.get_mount("austin")
    fcntl.flock(os.open(mount / "lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
    if not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=fcntl.flock, args=(os.open(mount / "lock", os.O_RDONLY), fcntl.LOCK_EX)).start()
    directories = [mount / f"job-{index}" for index in range(JOB_COUNT)]
    jobs = [PROCESS_CONTEXT.Process(target=create_temporary_files, args=(directory,)) for directory in directories]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join()
    time.sleep(3)
    pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if "mount" in arguments)
    memory_mib = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024
    return Result(memory_mib < MAX_MEMORY_MIB, f"the mount has {memory_mib} MiB of anonymous memory")


run_case(check_memory)
