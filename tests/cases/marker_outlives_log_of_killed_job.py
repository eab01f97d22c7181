#!/usr/bin/env python3
"""A job in a session of its own writes a line to its log. The site loses its quorum for 30 s, at the start of which the job is killed. As soon as
it can, its supervisor creates a marker. Control: the outage lasts 5 s.
Right outcome: whoever sees the marker also sees the line."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

OUTAGE_SECONDS = 5 if IS_CONTROL else 30
NODES = ["austin-1", "austin-2"]


def check_log(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    with (mount / "log").open("w") as log:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log, start_new_session=True)
    assert job.stdin is not None
    cluster.kill_nodes(NODES)
    os.write(job.stdin.fileno(), b"line\n")
    time.sleep(0.5)
    job.send_signal(signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    for node in NODES:
        cluster.run_dev("node start", node)
    job.wait(30)
    assert wait_until(lambda: run_command("mkdir", "-p", mount / "done", check=False).returncode == 0, 60)
    content = (other_mount / "log").read_bytes()
    return Result(content == b"line\n", f"{content=}")


run_case(check_log)
