#!/usr/bin/env python3
"""munich replaces 150 private files by public ones, and is lost before their data has left. A user of austin has each one open.
Two operators run `site retire` at once. Control: one run.
Right outcome: as printed, "a save through an open descriptor creates NAME.lost-INODE", so what the user then saves
is in that file, and each restored file has one link."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_COUNT = 150


def check_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"file-{index}" for index in range(FILE_COUNT)]
    for name in names:
        (austin / name).write_text(f"old {name}")
        (austin / name).chmod(0o600)
    cluster.sync_sites()
    for name in names:
        (munich / "temporary").write_bytes(os.urandom(1 << 20))
        (munich / "temporary").rename(munich / name)
    assert wait_until(lambda: (austin / names[-1]).stat().st_size == 1 << 20, 60)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    descriptors = {name: os.open(austin / name, os.O_WRONLY) for name in names}
    inodes = {name: os.fstat(descriptor).st_ino for name, descriptor in descriptors.items()}
    time.sleep(6)
    command = [BINARY, "site", "retire", "--cluster", cluster.directory, "munich"]
    output, run_count = "", 1 if IS_CONTROL else 2
    for process in [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(run_count)]:
        output += process.communicate()[0]
        assert process.returncode == 0, output[-300:]
    lost_names = {name: f"{name}.lost-{inodes[name]}" for name in names}
    lost_names = {name: lost_name for name, lost_name in lost_names.items() if f"creates /{lost_name}" in output}
    for name in lost_names:
        os.ftruncate(descriptors[name], 0)
        os.write(descriptors[name], f"saved {name}".encode())
        os.fsync(descriptors[name])
        os.close(descriptors[name])
    contents = {path.read_bytes() for path in austin.iterdir() if path.is_file()}
    dropped = [name for name in lost_names if f"saved {name}".encode() not in contents]
    linked = [name for name in lost_names if (austin / name).stat().st_nlink != 1]
    unrestored = [name for name in lost_names if (austin / name).read_bytes() != f"old {name}".encode()]
    stray = sorted({path.name for path in austin.iterdir() if path.is_file()} - {*names, *lost_names.values()})
    return Result(
        bool(lost_names) and not (dropped or linked or unrestored or stray),
        f"of {len(lost_names)} saves, {len(dropped)} are in no file, as {dropped[:2]}; restored files with a second link: "
        f"{len(linked)}; not restored: {unrestored[:3]}; {len(stray)} stray files, as {stray[:3]}",
    )


run_case(check_saves)
