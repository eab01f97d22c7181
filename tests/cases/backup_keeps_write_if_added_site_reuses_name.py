#!/usr/bin/env python3
"""austin rotates `job.log` while munich appends a line. After convergence, haifa is added and creates the new `job.log`.
Control: munich creates it.
Right outcome: munich's line is in the backup and in one suffixed link, which remains when austin replaces the backup."""

from pathlib import Path

from backup_races import LINE, check_backup
from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_rotation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "job.log").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    with open(munich / "job.log", "a") as file:
        file.write(LINE)
    (austin / "job.log").rename(austin / "job.log.1")
    cluster.run_dev("heal")
    cluster.sync_sites()
    run_command(BINARY, "dev", "site", "add", cluster.directory, "haifa")
    ((munich if IS_CONTROL else cluster.get_mount("haifa")) / "job.log").write_text("two\n")
    return check_backup(cluster, ["austin", "munich", "haifa"], "job.log", "job.log.1")


run_case(check_rotation)
