#!/usr/bin/env python3
"""Root at austin hands a fileset over to munich. In step 2, austin is cut off and the mount of the command is killed. Root runs the
documented `--force --writer munich` at munich, and the link returns 25 s later, while a job at munich appends to a log.
Control: austin is cut off without a handover.
Right outcome: munich stays the writer, since no later command has changed that, and the log has every accepted byte."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, find_processes, run_case, run_command, wait_until


def read_policy(fileset: Path) -> dict[str, object]:
    return dict(json.loads(run_command(BINARY, "usage", fileset, "--json").stdout))


def check_writer(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 400")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command(BINARY, "fileset", "create", austin / "project")
    run_command(BINARY, "fileset", "set", austin / "project", "--writer", "austin")
    cluster.sync_sites()
    if not IS_CONTROL:
        subprocess.Popen([BINARY, "fileset", "set", austin / "project", "--writer", "munich"], stderr=subprocess.DEVNULL)
        assert wait_until(lambda: read_policy(munich / "project")["handover_to"] == "munich", 30)
    cluster.run_dev("partition", "austin")
    for pid, arguments in find_processes(cluster.directory).items():
        if "mount" in arguments and str(austin) in arguments:
            os.kill(pid, signal.SIGKILL)
    run_command(BINARY, "fileset", "set", munich / "project", "--writer", "munich", "--force")
    time.sleep(25)
    log_path, accepted_count = munich / "project/log", 0
    descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    cluster.run_dev("heal")
    with contextlib.suppress(OSError):
        while accepted_count < 150:
            accepted_count += os.write(descriptor, b"x")
            time.sleep(0.1)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    cluster.sync_sites()
    writer, saved_count = read_policy(munich / "project")["writer"], len(log_path.read_bytes())
    return Result(writer == "munich" and saved_count == accepted_count, f"{writer=}, {accepted_count=}, {saved_count=}")


run_case(check_writer, needs_root=True)
