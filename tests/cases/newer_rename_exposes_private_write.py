#!/usr/bin/env python3
"""austin moves a file into a private directory, and writes it. munich concurrently renames it within the public one.
Right outcome: the write survives, and another user cannot read it."""

from pathlib import Path

from common import Result, run_case
from exposure_races import check_exposure, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "echo old > public/f")
    scripts = [("austin", "mv public/f private/f; echo confidential > private/f"), ("munich", "mv public/f public/g")]
    return check_exposure(cluster, scripts)


run_case(check_race, needs_root=True)
