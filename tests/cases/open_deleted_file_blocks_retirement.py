#!/usr/bin/env python3
"""austin saves a file of 16 MiB, and is destroyed before munich has its data. A process at munich has the file open, and a user
there deletes it (MODE=rename: renames another file over it; MODE=remote: austin has deleted it). austin is then retired.
Control: the file is not open.
Right outcome: `site retire` succeeds."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

MODE = os.environ.get("MODE", "unlink")
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "25"))


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    path = cluster.get_mount("munich") / "simulation.log"
    cluster.sync_sites()
    (cluster.get_mount("austin") / path.name).write_bytes(os.urandom(16 * MIB))
    assert wait_until(lambda: path.exists() and path.stat().st_size == 16 * MIB, 20), "munich has not merged the write"
    with open(os.devnull if IS_CONTROL else path, "rb"):
        if MODE == "remote":
            (cluster.get_mount("austin") / path.name).unlink()
            assert wait_until(lambda: not path.exists(), 20), "munich has not merged the deletion"
        cluster.kill_nodes([f"austin-{index}" for index in range(3)])
        if MODE == "rename":
            path.with_suffix(".tmp").write_bytes(b"new")
            path.with_suffix(".tmp").rename(path)
        elif MODE == "unlink":
            path.unlink()
        retirement = cluster.run_admin(
            "site retire", "austin", "--timeout", TIMEOUT_SECONDS, timeout=TIMEOUT_SECONDS + 20, check=False
        )
    if retirement.returncode == 0:
        return Result(True, retirement.stdout)
    retry = cluster.run_admin("site retire", "austin", "--timeout", 25, check=False)
    return Result(False, f"{retirement.stdout}; after close: {retry.stdout}")


run_case(check_retirement)
