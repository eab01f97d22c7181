#!/usr/bin/env python3
"""munich appends a line to two files while austin saves them with `perl -i.bak` and `rsync --backup`. Both tools make
the backup with `link`, and rename the new file over the old name. After convergence, austin saves once more.
Control: `sed -i.bak`, which makes the backup with `rename`.
Right outcome: `conflicts list` shows each race, or munich's line is still in some file after the second save."""

import json
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

LINE = "line of munich\n"
SAVE_SCRIPTS = {
    "perl": "perl -i.bak -pe s/one/one+/ top.v",
    "rsync": "sed s/one/one+/ top.v > $0/source; rsync --backup $0/source top.v",
}


def check_backup_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")

    def save_files() -> None:
        for tool, script in SAVE_SCRIPTS.items():
            command = "sed -i.bak s/one/one+/ top.v" if IS_CONTROL else script
            run_command("sh", "-ec", command, work_directory, cwd=austin / tool)

    for tool in SAVE_SCRIPTS:
        (austin / tool).mkdir()
        (austin / tool / "top.v").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_files()
    for tool in SAVE_SCRIPTS:
        with open(munich / tool / "top.v", "a") as file:
            file.write(LINE)
    cluster.run_dev("heal")
    cluster.sync_sites()
    conflict_counts = {
        tool: len(json.loads(run_command(BINARY, "conflicts", "list", munich / tool, "--json").stdout))
        for tool in SAVE_SCRIPTS
    }
    save_files()
    cluster.sync_sites()
    holders = {
        tool: [path.name for path in (munich / tool).iterdir() if LINE in path.read_text()] for tool in SAVE_SCRIPTS
    }
    return Result(
        all(conflict_counts[tool] or holders[tool] for tool in SAVE_SCRIPTS),
        f"{conflict_counts=}; after the second save, munich's line is in {holders}",
    )


run_case(check_backup_saves, commands=["perl", "rsync", "sed"])
