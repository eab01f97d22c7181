#!/usr/bin/env python3
"""austin saves a checkpoint, and `sync` succeeds. A shell runs `job > checkpoint`, and the job computes for 90 s before its first write.
austin is then destroyed and retired, while the file is still open. Control: the job opens the file itself.
Right outcome: munich has the checkpoint, in `lost+found-austin` or in a snapshot."""

import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss, save_checkpoint

PYTHON_JOB = f"""import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC) if sys.argv[1:] else 1
time.sleep({JOB_SECONDS})
os.write(descriptor, os.urandom({FRAGMENT_BYTES}))
time.sleep({JOB_SECONDS})"""


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    # The mount keeps the delegation of a file that it has closed less than 1 s ago.
    time.sleep(3)
    command = '"$0" -c "$1" "$2"' if IS_CONTROL else '"$0" -c "$1" > "$2"'
    subprocess.Popen(["sh", "-c", command, sys.executable, PYTHON_JOB, path])
    time.sleep(JOB_SECONDS)
    assert wait_until(lambda: (cluster.get_mount("munich") / "out" / path.name).stat().st_size == FRAGMENT_BYTES, 30)
    cluster.sync_sites()
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions)
