#!/usr/bin/env python3
"""Two sites rename one file during a partition, and the winning name clashes with a newer file.
Control: there is no such file. Right outcome: `conflicts list` reports the lost rename."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_conflicts(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_text("renamed")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "file").rename(austin / "lost")
    (munich / "file").rename(munich / "won")
    if not IS_CONTROL:
        (austin / "won").write_text("newer")
    cluster.run_dev("heal")
    cluster.sync_sites()
    count = run_command(BINARY, "conflicts", "list", "--json", austin, check=False).stdout.count('"rename_lost"')
    return Result(count == 1, f"{count} lost renames are listed")


run_case(check_conflicts)
