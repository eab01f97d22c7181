#!/usr/bin/env python3
"""A user runs `chgrp 77` within 10 ms after `site retire` prints a file, and restores the former group 0.4 s later.
Control: the user does that after the command. Right outcome: each file has the group of the last call."""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_COUNT = 200


def change_and_restore_group(path: Path) -> None:
    time.sleep(random.random() * 0.01)
    os.chown(path, -1, 77)
    time.sleep(0.4)
    os.chown(path, -1, 0)


def check_groups(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"{index}/file" for index in range(FILE_COUNT)]
    for name in names:
        (austin / name).parent.mkdir()
        (austin / name).write_text("old")
        (austin / name).chmod(0o640)
    cluster.sync_sites()
    for name in names:
        (munich / f"{name}.tmp").write_bytes(os.urandom(1 << 19))
        (munich / f"{name}.tmp").rename(munich / name)
    assert wait_until(lambda: (austin / names[-1]).stat().st_size == 1 << 19, 60)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    time.sleep(6)

    process = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE, text=True)
    futures = {}
    with ThreadPoolExecutor(FILE_COUNT) as executor:
        for line in process.communicate()[0].splitlines() if IS_CONTROL else process.stdout:
            name = line.split(":")[0].lstrip("/")
            if name in names and name not in futures:
                futures[name] = executor.submit(change_and_restore_group, austin / name)
    assert process.wait() == 0
    gids = [(austin / name).stat().st_gid for name, future in futures.items() if future.exception() is None]
    return Result(not any(gids), f"{gids.count(77)} of {len(gids)} files have the group of the first call")


run_case(check_groups, needs_root=True)
