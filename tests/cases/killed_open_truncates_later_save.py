#!/usr/bin/env python3
"""One of three nodes is paused. Jobs block in open(O_TRUNC) of their outputs, are killed with SIGKILL, and are reaped.
Their reruns on the same mount then write the outputs, and fsync and close succeed. Each node is paused in turn.
Control: the jobs are not killed, and exit after their open. Right outcome: every output has the rerun's content."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

JOB_COUNT = 16
ROUND_COUNT = 2
CONTENT = b"result of the rerun\n"


def run_job(path: Path, pause_time: float) -> None:
    """The stat calls cache the name, so the first request that needs a node is the open."""
    while time.monotonic() < pause_time - 0.01:
        path.stat()
        time.sleep(0.002)
    time.sleep(0.02)
    os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))


def rerun_job(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        file.write(CONTENT)
        os.fsync(file.fileno())


def check_outputs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    for trial, node_pid in enumerate(list(cluster.get_node_pids().values()) * ROUND_COUNT):
        paths = [mount / f"job-{trial}-{index}" / "output" for index in range(JOB_COUNT)]
        for path in paths:
            path.parent.mkdir()
            path.write_bytes(b"old\n")
        pause_time = time.monotonic() + 1
        jobs = [PROCESS_CONTEXT.Process(target=run_job, args=(path, pause_time)) for path in paths]
        for job in jobs:
            job.start()
        time.sleep(max(0, pause_time - time.monotonic()))
        os.kill(node_pid, signal.SIGSTOP)
        time.sleep(0.1)
        for job in [] if IS_CONTROL else jobs:
            job.kill()
        for job in jobs:
            job.join()
        time.sleep(0.4)
        with ThreadPoolExecutor(JOB_COUNT) as pool:
            list(pool.map(rerun_job, paths))
        time.sleep(2)
        os.kill(node_pid, signal.SIGCONT)
        time.sleep(2)
        contents = [(other_mount / path.relative_to(mount)).read_bytes() for path in paths]
        if wrong := [content for content in contents if content != CONTENT]:
            return Result(False, f"trial {trial}: {len(wrong)} of {JOB_COUNT} saved outputs now hold {set(wrong)}")
    return Result(True, "every output has the content that was saved last")


run_case(check_outputs)
