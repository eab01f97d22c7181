#!/usr/bin/env python3
"""bengaluru writes a dump that reaches munich, but does not fit on the disks of austin. It then rewrites `report`, and is destroyed
before that data arrives. A user at austin deletes the dump, and the operator retires bengaluru. Control: the dump fits.
Right outcome: `site retire` succeeds, and `report` has its earlier content, because all live files fit at each survivor."""

import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command, wait_until

DUMP_BYTES = (20 if IS_CONTROL else 170) * MIB
EARLIER_CONTENT = "earlier content"


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 100")
    limit_disks(cluster, "austin")
    austin, bengaluru = cluster.get_mount("austin"), cluster.get_mount("bengaluru")
    (bengaluru / "report").write_text(EARLIER_CONTENT)
    cluster.sync_sites()
    (bengaluru / "dump").write_bytes(os.urandom(DUMP_BYTES))
    run_command(BINARY, "sync", bengaluru, "--to", "munich")
    (bengaluru / "report").write_bytes(os.urandom(40 * MIB))
    (bengaluru / "done").mkdir()
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"bengaluru-{index}" for index in range(3)])
    (austin / "dump").unlink()
    time.sleep(5)
    retirement = cluster.run_admin("site retire", "bengaluru", "--timeout", 60, timeout=100, check=False)
    content = run_command("head", "-c", 100, austin / "report", timeout=20, check=False).stdout
    return Result(
        retirement.returncode == 0 and content == EARLIER_CONTENT,
        f"site retire exited with status {retirement.returncode}: {retirement.stdout[-300:]}; report: {content[-60:]!r}",
    )


run_case(check_retirement, needs_root=True)
