#!/usr/bin/env python3
"""On a mount with `write_order=session`, a program maps `ledger`, reads it, and becomes a daemon by `fork` and `setsid`. The daemon stores to
the inherited mapping, and creates a marker. The mount is then killed. Control: the daemon omits `setsid`.
Right outcome: `ledger` has the stores."""

import signal
from pathlib import Path

from common import Cluster, Result, run_case
from mapping_daemons import NEW_CONTENT, signal_first_mount, start_daemon


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2 --mount-options write_order=session")
    with start_daemon(cluster, lambda mount: (mount / "marker").mkdir()):
        signal_first_mount(cluster, signal.SIGKILL)
        has_stores = (cluster.get_mount("austin", 1) / "ledger").read_bytes() == NEW_CONTENT
    return Result(has_stores, f"{has_stores=}")


run_case(check_ledger)
