#!/usr/bin/env python3
"""munich replaces 400 private files by public ones, and is lost before their data has left. While one `site retire` runs, a user of
austin moves the files to another directory. Control: the user moves them before the command.
Right outcome: each file that the command prints as reverted has its old content at its new path, and no other file appears."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_COUNT = 400


def check_contents(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"file-{index}" for index in range(FILE_COUNT)]
    (austin / "moved").mkdir()
    for name in names:
        (austin / name).write_text(f"old {name}")
        (austin / name).chmod(0o600)
    cluster.sync_sites()
    for name in names:
        (munich / "temporary").write_bytes(os.urandom(1 << 18))
        (munich / "temporary").rename(munich / name)
    assert wait_until(lambda: (austin / names[-1]).stat().st_size == 1 << 18, 60)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    time.sleep(6)

    def move_files() -> None:
        for name in reversed(names):
            (austin / name).rename(austin / "moved" / name)

    if IS_CONTROL:
        move_files()
    process = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE, text=True)
    output = process.stdout.readline()
    if not IS_CONTROL:
        move_files()
    output += process.stdout.read()
    assert process.wait() == 0, output[-300:]
    reverted = {line.split(":")[0].split("/")[-1]: line for line in output.splitlines() if "reverted" in line}
    wrong = [name for name in names if name in reverted and (austin / "moved" / name).read_bytes() != f"old {name}".encode()]
    contents = {path.read_bytes() for path in austin.rglob("*") if path.is_file()}
    gone = [name for name in wrong if f"old {name}".encode() not in contents]
    stray = sorted(path.name for path in austin.iterdir() if path.is_file())
    example = wrong and f", as `{reverted[wrong[0]]}` with {(austin / 'moved' / wrong[0]).stat().st_size} bytes" or ""
    return Result(
        bool(reverted) and not (wrong or stray),
        f"of {len(reverted)} reverted files, {len(wrong)} lack their old content{example}; in no file: {len(gone)}; "
        f"{len(stray)} stray files, as {stray[:3]}",
    )


run_case(check_contents)
