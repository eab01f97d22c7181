#!/usr/bin/env python3
"""bengaluru is cut off and idle. austin writes files with mode 644 in private directories, and `sync` sends them to munich. Seconds later,
munich opens the directories with `chmod 755`, while its nodes are killed and restarted one at a time. Control: no node is killed.
Right outcome: nothing has raced, so each file keeps its mode."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

DIRECTORY_COUNT = 1200
THREAD_COUNT = 12


def open_directory(directory: Path) -> None:
    directory.chmod(0o755)
    time.sleep(0.2)


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 4")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    names = [f"d{index}" for index in range(DIRECTORY_COUNT)]
    for name in names:
        (austin / name).mkdir(0o700)
        (austin / name / "file").write_text("content\n")
    run_command(BINARY, "sync", austin, "--to", "munich")
    time.sleep(3)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        results = executor.map(open_directory, [munich / name for name in names])
        for index in range(0 if IS_CONTROL else 6):
            cluster.run_dev("node kill", f"munich-{index % 3}")
            time.sleep(2)
            cluster.run_dev("node start", f"munich-{index % 3}")
            time.sleep(2)
        list(results)
    cluster.run_dev("heal")
    cluster.sync_sites()
    restricted = [name for name in names if (munich / name / "file").stat().st_mode & 0o777 != 0o644]
    return Result(not restricted, f"the files in {len(restricted)} directories are restricted: {restricted}")


run_case(check_modes)
