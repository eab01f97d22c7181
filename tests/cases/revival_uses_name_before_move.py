#!/usr/bin/env python3
"""austin moves a file into a private directory, and writes it. bengaluru deletes the new name, and munich the old one.
Right outcome: the write survives, and another user cannot read it."""

from pathlib import Path

from common import Result, run_case, wait_until
from exposure_races import check_exposure, run_script, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "echo old > public/f")
    cluster.run_dev("partition", "munich")
    run_script(cluster, "austin", "mv public/f private/f")
    assert wait_until((cluster.get_mount("bengaluru") / "private/f").exists, 30)
    scripts = [("austin", "echo confidential > private/f"), ("bengaluru", "rm private/f"), ("munich", "rm public/f")]
    return check_exposure(cluster, scripts)


run_case(check_race, needs_root=True)
