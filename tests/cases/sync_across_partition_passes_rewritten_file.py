#!/usr/bin/env python3
"""austin saves version 1 of a checkpoint and runs `sync`. While that waits, the job opens the file with O_TRUNC and starts to write
version 2, and the WAN fails for 16 s. After that `sync` succeeds, and austin is destroyed and retired.
Control: there is no partition.
Right outcome: munich has version 1 in some file, because it was current at the start of a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

PARTITION_SECONDS = 16


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    versions = [os.urandom(MIB), os.urandom(32 * MIB), os.urandom(32 * MIB)]
    (austin / "checkpoint").write_bytes(versions[0])
    cluster.sync_sites()
    (austin / "checkpoint").write_bytes(versions[1])
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "120"], stdout=subprocess.DEVNULL)
    time.sleep(3)
    with open(austin / "checkpoint", "wb", buffering=0) as file:
        file.write(versions[2][:1000])
        os.fsync(file.fileno())
        assert wait_until(lambda: (munich / "checkpoint").stat().st_size == 1000, 10), "the truncation is not merged"
        if not IS_CONTROL:
            cluster.run_dev("partition", "austin")
        time.sleep(PARTITION_SECONDS)
        cluster.run_dev("heal")
        if sync.wait() != 0:
            return Result(False, "sync failed")
        file.write(versions[2][1000:])
    assert wait_until(lambda: (munich / "checkpoint").stat().st_size == len(versions[2]), 10), "version 2 is not merged"
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    contents = [path.read_bytes() for path in munich.rglob("*") if path.is_file()]
    held_versions = [index for index, version in enumerate(versions) if version in contents]
    return Result(1 in held_versions, f"sync succeeded; munich has {held_versions=}; site retire: {report}")


run_case(check_sync)
