#!/usr/bin/env python3
"""The added site haifa has served calls, and then starts with three empty disks. The operator runs the action that `status`
gives, if that is `site import`, and users at haifa create files. Control: the founding site munich is emptied instead.
Right outcome: `status` is not healthy, no existing file shows the bytes of a new one, and `fsck` finds no violation."""

import contextlib
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

FILE_COUNT = 20


def check_wiped_site(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    cluster.run_dev("site add", "haifa")
    site = "munich" if IS_CONTROL else "haifa"
    for index in range(FILE_COUNT):
        (cluster.get_mount(site) / f"old-{index}").write_text("old")
    cluster.sync_sites()
    for command in "node kill", "node wipe", "node start":
        for index in range(3):
            cluster.run_dev(command, f"{site}-{index}")
    time.sleep(8)
    status = cluster.get_status()
    actions = [problem["action"] for problem in status["problems"] if problem["sites"] == [site]]
    wrong_names = []
    is_import_advised = any("site import" in action for action in actions)
    if is_import_advised and cluster.run_admin("site import", site, "--from", "austin", check=False).returncode == 0:
        mount = work_directory / "mount"
        mount.mkdir()
        cluster.run_admin("mount", "--site", site, "--log-file", work_directory / "mount.log", mount)
        with contextlib.suppress(OSError):
            for index in range(FILE_COUNT):
                (mount / f"new-{index}").write_text("new")
        wrong_names = [path.name for path in mount.glob("old-*") if path.read_text() != "old"]
    check = cluster.run_admin("fsck", check=False)
    violations = [line for line in check.stdout.splitlines() if line.startswith(f"{site}:")]
    return Result(
        status["verdict"] != "healthy" and not wrong_names and not violations,
        f"status is {status['verdict']}, with the actions {actions}; {len(wrong_names)} of {FILE_COUNT} existing files show "
        f"the bytes of a new one; fsck has {len(violations)} violations: {violations[:1]}",
    )


run_case(check_wiped_site)
