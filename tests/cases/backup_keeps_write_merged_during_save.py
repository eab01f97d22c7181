#!/usr/bin/env python3
"""austin renames `top.v` to `top.v~` while munich appends a line. The line arrives, and austin creates the new `top.v`.
Right outcome: munich's line is in the backup and in one suffixed link, which remains when austin replaces the backup."""

from pathlib import Path

from backup_races import LINE, check_backup
from common import Cluster, Result, run_case, wait_until


def check_backup_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 250")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "top.v").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    with open(munich / "top.v", "a") as file:
        file.write(LINE)
    (austin / "top.v").rename(austin / "top.v~")
    cluster.run_dev("heal")
    assert wait_until(lambda: LINE in (austin / "top.v~").read_text(), 60), "austin has not received the write"
    (austin / "top.v").write_text("two\n")
    return check_backup(cluster, ["austin", "munich"], "top.v", "top.v~")


run_case(check_backup_save)
