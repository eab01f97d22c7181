#!/usr/bin/env python3
"""In a partition, austin saves a log of 96 MiB. 20 s later it rotates the log by `cp log log.1; truncate log`, and the log grows
to 50 MiB again. The partition heals, on a link of 40 Mbit/s. As soon as `potential_loss` no longer covers the time of the first
save, austin is destroyed and retired. Control: the log grows to 46 MiB, which is under half of its former size.
Right outcome: munich has the first 96 MiB, because they were saved outside the reported lag."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

REGROWN_BYTES = (46 if IS_CONTROL else 50) * MIB


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 40")
    austin, munich, content = cluster.get_mount("austin"), cluster.get_mount("munich"), os.urandom(96 * MIB)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (austin / "log").write_bytes(content)
    save_time = time.monotonic()
    time.sleep(20)
    shutil.copyfile(austin / "log", austin / "log.1")
    os.truncate(austin / "log", 0)
    with open(austin / "log", "ab") as file:
        file.write(os.urandom(REGROWN_BYTES))
    cluster.run_dev("heal")
    samples: list[tuple[float, float]] = []

    def is_outside_lag() -> bool:
        age_seconds, loss = time.monotonic() - save_time, cluster.get_status()["sites"][0]["potential_loss"]
        samples.append((age_seconds, loss["seconds"] if loss else age_seconds))
        return samples[-1][1] < age_seconds - 5

    assert wait_until(is_outside_lag, 100)
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    has_content = any(path.is_file() and path.read_bytes() == content for path in munich.rglob("*"))
    return Result(
        has_content,
        f"has_content={has_content}; age_seconds={samples[-1][0]:.0f}; reported_seconds={samples[-1][1]:.0f}; "
        f"site retire: {report[-300:]}",
    )


run_case(check_lag)
