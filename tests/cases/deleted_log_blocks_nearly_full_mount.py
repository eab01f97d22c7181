#!/usr/bin/env python3
"""The disks of austin are 73% full, and all sites are connected. A job of user 1001 appends to a log that `tail -f` follows, and the log is
deleted. User 1002 then works on the same mount. Control: the log keeps its name.
Right outcome: the calls of user 1002 succeed, because the disks have over 30 MiB above their reserve."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_as_user, run_case

COMMANDS = ["mkdir directory{0}", "echo text > file{0}", "mv source{0} target{0}"]
JOB = "import os, time\nwhile True:\n os.write(1, b'x' * 200)\n time.sleep(0.1)"


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "austin")
    austin = cluster.get_mount("austin")
    austin.chmod(0o777)
    run_as_user(1002, "touch", "source0", "source1", "source2", cwd=austin)
    with open(austin / "filler", "wb", buffering=0) as filler:
        while min(shutil.disk_usage(path).free for path in (cluster.directory / "data").glob("austin-*")) > 44 * MIB:
            filler.write(os.urandom(2 * MIB))
            os.fsync(filler.fileno())
    options = {"cwd": austin, "user": 1001, "group": 1001, "stdout": subprocess.DEVNULL}
    subprocess.Popen(["sh", "-c", 'exec /usr/bin/python3 -c "$0" >> log', JOB], **options)
    time.sleep(2)
    subprocess.Popen(["tail", "-f", "log"], **options)
    time.sleep(1)
    if not IS_CONTROL:
        run_as_user(1001, "rm", "log", cwd=austin)
    errors = []
    for index in range(3):
        time.sleep(4)
        results = [run_as_user(1002, "sh", "-c", command.format(index), cwd=austin, check=False) for command in COMMANDS]
        errors += [result.stdout for result in results if result.returncode != 0]
    return Result(not errors, f"{len(errors)} of 9 commands failed with {shutil.disk_usage(austin).free // MIB} MiB available: {errors[:3]}")


run_case(check_calls, needs_root=True)
