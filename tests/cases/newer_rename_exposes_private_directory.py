#!/usr/bin/env python3
"""austin moves a directory into a private one, and creates a file in it. munich concurrently renames it within the public one.
Right outcome: the write survives, and another user cannot read it."""

from pathlib import Path

from common import Result, run_case
from exposure_races import check_exposure, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "mkdir public/d")
    scripts = [("austin", "mv public/d private/d; echo confidential > private/d/f"), ("munich", "mv public/d public/e")]
    return check_exposure(cluster, scripts)


run_case(check_race, needs_root=True)
