#!/usr/bin/env python3
"""Three connected sites each append one line a second to one file, as with `echo >> summary`.

By docs/semantics.md, each race can leave a conflict copy, and every line is in the file or in one of its copies."""

import time
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

SITES = ["austin", "munich", "bengaluru"]
ROUND_COUNT = 10


def check_lines(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 3 --shards 2")
    (cluster.get_mount("austin") / "summary").touch()
    cluster.sync_sites()
    expected_lines = set()
    for round_index in range(ROUND_COUNT):
        for site in SITES:
            with open(cluster.get_mount(site) / "summary", "a") as log:
                log.write(f"{site} {round_index}\n")
            expected_lines.add(f"{site} {round_index}")
        time.sleep(1)
    cluster.sync_sites()
    versions = list(cluster.get_mount("austin").glob("summary*"))
    lines = {line for version in versions for line in version.read_text().splitlines()}
    return Result(lines == expected_lines, f"version_count={len(versions)}, wrong_lines={lines ^ expected_lines}")


run_case(check_lines)
