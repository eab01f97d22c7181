#!/usr/bin/env python3
"""munich moves `d` out of `x`, which a crossing move at austin undoes. austin then makes `x` private, and writes into `x/d`.
bengaluru has meanwhile moved the other directory of the cycle, so it never undoes the move of `d`. It gets the write through
munich, while austin is cut off.
Right outcome: another user cannot read the write at bengaluru, then or after the partition."""

from pathlib import Path

from common import BINARY, Result, run_as_user, run_case, run_command, wait_until
from exposure_races import OTHER_UID, run_script, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "mkdir -p public/x/d public/e public/y")
    austin, bengaluru = cluster.get_mount("austin"), cluster.get_mount("bengaluru")
    secret = bengaluru / "public/y/e/d/f"
    cluster.run_dev("partition", "austin", "munich", "bengaluru")
    for site, paths in ("austin", "e x/d"), ("munich", "x/d e"), ("bengaluru", "e y"):
        run_script(cluster, site, f"cd public; mv {paths}")
    cluster.run_dev("partition", "bengaluru")
    run_command(BINARY, "sync", cluster.get_mount("munich"), "--to", "austin")
    run_script(cluster, "austin", "sleep 1; chmod 700 public/x; echo confidential > public/x/d/f")
    run_command(BINARY, "sync", austin, "--to", "munich")
    cluster.run_dev("partition", "austin")
    assert wait_until(secret.exists, 60)
    outputs = [run_as_user(OTHER_UID, "cat", secret, check=False).stdout]
    cluster.run_dev("heal")
    cluster.sync_sites()
    outputs.append(run_as_user(OTHER_UID, "cat", secret, check=False).stdout)
    are_exposed = ["confidential" in output for output in outputs]
    return Result(not any(are_exposed), f"during and after the partition: {are_exposed=}")


run_case(check_race, needs_root=True)
