#!/usr/bin/env python3
"""munich replaces 240 files of mode 640 by ones of mode 644, and is lost before their data has left. Within 10 ms after `site retire`
prints a file, a user of austin, the first survivor, overwrites it, runs `chmod 600` on it or deletes it. No process is paused.
Control: the user does that after the command.
Right outcome: each call that succeeded keeps its effect, or the command names the file that holds the save. No temporary name stays."""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

CALLS = {"write": lambda path: path.write_text("new"), "chmod": lambda path: path.chmod(0o600), "unlink": Path.unlink}


def check_changes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"{call}-{index}" for index in range(80) for call in CALLS]
    for name in names:
        (austin / name).write_text("old")
        (austin / name).chmod(0o640)
    cluster.sync_sites()
    for name in names:
        (munich / "temporary").write_bytes(os.urandom(1 << 19))
        (munich / "temporary").rename(munich / name)
    assert wait_until(lambda: (austin / names[-1]).stat().st_size == 1 << 19, 60)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    time.sleep(6)

    def change_file(name: str) -> None:
        time.sleep(random.random() * 0.01)
        CALLS[name.split("-")[0]](austin / name)

    process = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE, text=True)
    output, futures = "", {}
    with ThreadPoolExecutor(64) as executor:
        for line in process.communicate()[0].splitlines() if IS_CONTROL else process.stdout:
            output += line
            name = line.split(":")[0].lstrip("/")
            if name in names and name not in futures:
                futures[name] = executor.submit(change_file, name)
    assert process.wait() == 0, output[-300:]
    changed = [name for name, future in futures.items() if future.exception() is None]
    saves = [name for name in changed if "write" in name and (austin / name).read_bytes() != b"new" and f"{name}.lost-" not in output]
    modes = [name for name in changed if "chmod" in name and (austin / name).stat().st_mode & 0o077]
    leftovers = [path.name for path in austin.glob("*.restored-*")]
    return Result(
        not (saves or modes or leftovers),
        f"of {len(changed)} successful calls, {len(saves)} saves are only in a NAME.lost-INODE that is not printed, and {len(modes)} "
        f"`chmod 600` are undone; {len(leftovers)} temporary names stay, as {leftovers[:2]}",
    )


run_case(check_changes)
