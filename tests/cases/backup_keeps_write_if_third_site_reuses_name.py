#!/usr/bin/env python3
"""munich is cut off and appends a line to `job.log`. austin rotates the file, and bengaluru creates the new `job.log`.
Right outcome: munich's line is in the backup and in one suffixed link, which remains when austin replaces the backup."""

from pathlib import Path

from backup_races import LINE, check_backup
from common import Cluster, Result, run_case, wait_until


def check_rotation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    (austin / "job.log").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    with open(munich / "job.log", "a") as file:
        file.write(LINE)
    (austin / "job.log").rename(austin / "job.log.1")
    assert wait_until((bengaluru / "job.log.1").exists, 60), "bengaluru has not received the rename"
    (bengaluru / "job.log").write_text("two\n")
    cluster.run_dev("heal")
    return check_backup(cluster, ["austin", "munich", "bengaluru"], "job.log", "job.log.1")


run_case(check_rotation)
