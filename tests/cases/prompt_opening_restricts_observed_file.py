#!/usr/bin/env python3
"""A job at austin writes `result` with mode 644 in a private directory. A job at munich waits for that file, and then publishes the
directory, by `chmod 755` or by `mv`. Nothing races, and nothing fails. Control: munich waits DELAY_SECONDS before it publishes.
Right outcome: each `result` keeps its mode and owner."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until

ROUND_COUNT = 10
DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "1")) if IS_CONTROL else 0


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 4")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "staging").mkdir(0o700)
    names = [f"{prefix}{index}" for index in range(ROUND_COUNT) for prefix in ("chmod", "staging/move")]
    for name in names:
        (austin / name).mkdir(0o755 if "/" in name else 0o700)
    cluster.sync_sites()
    for name in names:
        (austin / name / "partial").write_text("result\n")
        (austin / name / "partial").rename(austin / name / "result")
        if not wait_until((munich / name / "result").exists, 30):
            return Result(False, f"{name}/result has not reached munich")
        time.sleep(DELAY_SECONDS)
        if "/" in name:
            (munich / name).rename(munich / Path(name).name)
        else:
            (munich / name).chmod(0o755)
    cluster.sync_sites()
    modes = {path.parent.name: f"{path.stat().st_mode & 0o777:o}" for path in munich.glob("*/result")}
    restricted = {name: mode for name, mode in sorted(modes.items()) if mode != "644"}
    return Result(len(modes) == len(names) and not restricted, f"{len(restricted)} of {len(modes)} files are restricted: {restricted}")


run_case(check_modes)
