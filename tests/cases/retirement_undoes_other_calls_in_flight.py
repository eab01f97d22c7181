#!/usr/bin/env python3
"""`retirement_undoes_call_in_flight` with other calls, each within 10 ms after `site retire` prints its file: `ln`, `chgrp`, `setfattr`, `chmod u+x`.
`move` runs `mv DIRECTORY/* done/` 0.4 s after it. Control: the user does that after the command.
Right outcome: each call that succeeded keeps its effect. No temporary name stays."""

import os
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until


def move_files(path: Path) -> None:
    time.sleep(0.4)
    for each in list(path.parent.iterdir()):
        each.rename(path.parent.parent / "done" / each.name)


CALLS = {
    "link": (lambda path: os.link(path, f"{path}.bak"), lambda path: Path(f"{path}.bak").read_bytes() == b"old"),
    "chgrp": (lambda path: os.chown(path, -1, 77), lambda path: path.stat().st_gid == 77),
    "xattr": (lambda path: os.setxattr(path, "user.a", b"1"), lambda path: "user.a" in os.listxattr(path)),
    "chmod": (lambda path: path.chmod(0o740), lambda path: path.stat().st_mode & 0o100),
    "move": (move_files, lambda path: len(list((path.parent.parent / "done").glob(f"{path.name}.*"))) == 0),
}


def check_changes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"{call}-{index}/{call}-{index}" for index in range(40) for call in CALLS]
    (austin / "done").mkdir()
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

    def change_file(name: str) -> None:
        time.sleep(random.random() * 0.01)
        CALLS[name.split("-")[0]][0](austin / name)

    process = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE, text=True)
    output, futures = "", {}
    with ThreadPoolExecutor(128) as executor:
        for line in process.communicate()[0].splitlines() if IS_CONTROL else process.stdout:
            output += line
            name = line.split(":")[0].lstrip("/")
            if name in names and name not in futures:
                futures[name] = executor.submit(change_file, name)
    assert process.wait() == 0, output[-300:]
    changed = [name for name, future in futures.items() if future.exception() is None]
    undone = [name for name in changed if not CALLS[name.split("-")[0]][1](austin / name)]
    leftovers = [(path.name, path.stat().st_size) for path in austin.rglob("*") if ".lost-" in path.name or ".restored-" in path.name or ".link-" in path.name]
    link_sizes = [Path(f"{austin / name}.bak").stat().st_size for name in undone if "link" in name]
    count_calls = lambda names: dict(Counter(name.split("-")[0] for name in names))
    return Result(not undone, f"successful {count_calls(changed)}; wrong {count_calls(undone)}; {link_sizes=}; {len(leftovers)} names stay, as {leftovers[:3]}; {output[-60:]}")


run_case(check_changes, needs_root=True)
