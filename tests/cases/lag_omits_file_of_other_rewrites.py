#!/usr/bin/env python3
"""austin saves version 1 of a file of 60 MiB, on a link of 10 Mbit/s, deletes it, and saves version 2 under the same path 17 s later.
austin is destroyed and retired as soon as the lag omits the save of version 1, or 30 s later.
MODE=split: its directory has 5,000 entries, and is recreated (`rm -r out; mkdir out`); a `sync` starts after that. Control: 100 entries.
MODE=trash: no `sync` runs. It is deleted by `mv f trash; rm trash`, and then so is a recent file of 2 MiB. Control: that uses `trash2`.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

SLOT_SHIFT = 51
MODE = os.environ.get("MODE", "split")


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    directory, versions = austin / "out", [os.urandom(60 * MIB) for _ in range(2)]
    directory.mkdir()
    for index in range(5000 if MODE == "split" and not IS_CONTROL else 100):
        (directory / f"entry{index}").touch()
    cluster.sync_sites()
    paths = [directory / f"checkpoint{index}" for index in range(8)]
    for path in paths:
        path.touch()
    path = next((each for each in paths if each.stat().st_ino >> SLOT_SHIFT != directory.stat().st_ino >> SLOT_SHIFT), paths[0])
    path.write_bytes(versions[0])
    save_time = time.monotonic()
    if MODE == "trash":
        (directory / "other").write_bytes(os.urandom(2 * MIB))
        time.sleep(0.5)
        path.rename(directory / "trash").unlink()
        if os.environ.get("LATER_FILE") == "1":
            (directory / "other").write_bytes(os.urandom(2 * MIB))
        (directory / "other").rename(directory / ("trash2" if IS_CONTROL else "trash")).unlink()
    else:
        for entry in sorted(directory.iterdir(), key=lambda each: each != path):
            entry.unlink()
        directory.rmdir()
        directory.mkdir()
        subprocess.Popen([BINARY, "sync", austin, "--timeout", "120"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(max(1, save_time + 17 - time.monotonic()))
    path.write_bytes(versions[1])
    rewrite_seconds = time.monotonic() - save_time
    for _ in range(30):
        time.sleep(1)
        age_seconds = time.monotonic() - save_time
        reported_seconds = cluster.get_status()["sites"][0]["potential_loss"]["seconds"]
        if reported_seconds < age_seconds - 2:
            break
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    has_version = any(each.is_file() and each.read_bytes() in versions for each in munich.rglob("*"))
    summary = f"{MODE=}; {has_version=}; {rewrite_seconds=:.0f}; {age_seconds=:.0f}; {reported_seconds=:.0f}"
    return Result(has_version or reported_seconds >= age_seconds - 2, summary)


run_case(check_lag)
