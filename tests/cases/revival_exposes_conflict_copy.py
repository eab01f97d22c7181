#!/usr/bin/env python3
"""austin removes the public link and writes to the private one. bengaluru writes later, and munich removes both links.
Right outcome: the write survives, and another user cannot read it."""

from pathlib import Path

from common import Result, run_case
from exposure_races import check_exposure, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "echo old > private/f; ln private/f public/f")
    scripts = [
        ("austin", "rm public/f; echo confidential > private/f"),
        ("bengaluru", "echo other > public/f"),
        ("munich", "rm private/f public/f"),
    ]
    return check_exposure(cluster, scripts)


run_case(check_race, needs_root=True)
