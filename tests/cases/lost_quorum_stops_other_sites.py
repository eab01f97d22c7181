#!/usr/bin/env python3
"""bengaluru is cut off briefly, while austin writes a file that munich merges. Two of austin's five nodes crash, so
one of its data shards has no quorum. The partition heals, and munich writes a file.
Control: all five nodes of austin crash.
Right outcome: munich and bengaluru are healthy and connected, and munich holds all that bengaluru lacks, so bengaluru
shows munich's file within 30 s."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

CONVERGENCE_TIMEOUT_SECONDS = 30


def check_replication(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --nodes 5 --shards 4")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    cluster.run_dev("partition", "bengaluru")
    time.sleep(5)  # The connections to bengaluru time out, so none of them delivers the write later.
    (austin / "from-austin").touch()
    run_command(BINARY, "sync", austin, "--to", "munich")

    cluster.kill_nodes([f"austin-{index}" for index in range(0 if IS_CONTROL else 3, 5)])
    cluster.run_dev("heal")
    (munich / "from-munich").touch()
    has_arrived = wait_until((bengaluru / "from-munich").exists, CONVERGENCE_TIMEOUT_SECONDS)
    return Result(has_arrived, f"bengaluru shows {sorted(path.name for path in bengaluru.iterdir())}")


run_case(check_replication)
