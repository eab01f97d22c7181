#!/usr/bin/env python3
"""munich replaces 60 files of mode 640 by ones of mode 644, and is lost before their data has left. `site retire` is paused by
SIGSTOP after its first line. Meanwhile a user of austin, the first survivor, overwrites half of the files and runs `chmod 600` on
the others. Control: the user does that before the command.
Right outcome: each file still has its saved content or its mode 600 after the command."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until


def check_changes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"file-{index}" for index in range(60)]
    for name in names:
        (austin / name).write_text(f"old {name}")
        (austin / name).chmod(0o640)
    cluster.sync_sites()
    for name in names:
        (munich / "temporary").write_bytes(os.urandom(2 << 20))
        (munich / "temporary").rename(munich / name)
    assert wait_until(lambda: (austin / names[-1]).stat().st_size == 2 << 20, 60)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    time.sleep(6)

    def change_files() -> None:
        for name in names[::2]:
            (austin / name).write_text("new")
            assert (austin / name).read_text() == "new"
        for name in names[1::2]:
            (austin / name).chmod(0o600)

    if IS_CONTROL:
        change_files()
    process = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE, text=True)
    output = process.stdout.readline()
    if not IS_CONTROL:
        process.send_signal(signal.SIGSTOP)
        change_files()
        process.send_signal(signal.SIGCONT)
    output += process.stdout.read()
    assert process.wait() == 0, output[-300:]
    reverted = [name for name in names[::2] if (austin / name).read_bytes() != b"new"]
    widened = [name for name in names[1::2] if (austin / name).stat().st_mode & 0o077]
    lost_names = sorted(path.name for path in austin.glob("*.lost-*"))
    return Result(
        not (reverted or widened),
        f"{len(reverted)} of 30 saves are undone, as {reverted[:2]}; {len(widened)} of 30 `chmod 600` are undone, as {widened[:2]}; "
        f"{len(lost_names)} files NAME.lost-INODE, of which the command names {sum(name in output for name in lost_names)}",
    )


run_case(check_changes)
