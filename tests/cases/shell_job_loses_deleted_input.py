#!/usr/bin/env python3
"""austin saves a checkpoint, and `sync` succeeds. A job deletes it, and writes the successor with `(step; step; ...) > successor`. The shell
keeps that file open throughout. After 90 s austin is destroyed and retired. Control: one process writes the same bytes at the same times.
Right outcome: munich has the checkpoint, in `lost+found-austin` or in a snapshot."""

import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss, save_checkpoint

SHELL_JOB = f"while :; do head -c {FRAGMENT_BYTES} /dev/urandom; sleep 3; done"
PYTHON_JOB = f"import os, time\nwhile True: os.write(1, os.urandom({FRAGMENT_BYTES})); time.sleep(3)"


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    path.unlink()
    with path.with_name("successor").open("wb") as output_file:
        subprocess.Popen([sys.executable, "-c", PYTHON_JOB] if IS_CONTROL else ["sh", "-c", SHELL_JOB], stdout=output_file)
    time.sleep(JOB_SECONDS)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions)
