#!/usr/bin/env python3
"""On a mount with --squash-root, root calls `access` on a directory of uid 1000 with mode 0755, and on paths through it and through one with
mode 0711. Control: uid 65534, to which root is squashed, makes the calls. Right outcome: root gets the answers of that user."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

EXPECTED_ANSWERS = {
    ("public", os.R_OK): True,
    ("public", os.W_OK): False,
    ("public/shared", os.W_OK): True,
    ("searchable", os.X_OK): True,
    ("searchable/.", os.R_OK): False,
    ("searchable/file", os.R_OK): True,
    ("searchable/../public", os.R_OK): True,
}


def check_access(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)
    script = "umask 022; mkdir public; mkdir -m 777 public/shared; mkdir -m 711 searchable; touch searchable/file"
    run_as_user(1000, "sh", "-ec", script, cwd=mount)
    # What the kernel has cached for that user expires.
    time.sleep(1)
    if IS_CONTROL:
        os.setuid(65534)
    calls = [call for _ in range(100) for call in EXPECTED_ANSWERS]
    wrong_calls = {(name, mask) for name, mask in calls if os.access(f"{mount}/{name}", mask) != EXPECTED_ANSWERS[name, mask]}
    return Result(not wrong_calls, f"{wrong_calls=}")


run_case(check_access, needs_root=True)
