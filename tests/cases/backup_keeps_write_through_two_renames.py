#!/usr/bin/env python3
"""munich is cut off and appends a line to `job.log`. austin rotates it in two steps, to a temporary name and then into `old/`. The write
arrives, and austin creates the new `job.log`. Control: one rename, into `old/`.
Right outcome: munich's line is in the backup and in one suffixed link, which remains when austin replaces the backup."""

from pathlib import Path

from backup_races import LINE, check_backup
from common import IS_CONTROL, Cluster, Result, run_case, run_command

ROTATION = "mv job.log old/job.log.1" if IS_CONTROL else "mv job.log rotating.$$; mv rotating.$$ old/job.log.1"


def check_rotation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command("sh", "-ec", "mkdir old; echo one > job.log", cwd=austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    with open(munich / "job.log", "a") as file:
        file.write(LINE)
    run_command("sh", "-ec", ROTATION, cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    (austin / "job.log").write_text("two\n")
    return check_backup(cluster, ["austin", "munich"], "job.log", "old/job.log.1")


run_case(check_rotation)
