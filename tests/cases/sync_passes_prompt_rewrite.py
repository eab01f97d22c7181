#!/usr/bin/env python3
"""The sites are 250 ms apart, and nothing fails. A job at austin saves version 1 of 6 files and starts `sync`. After 0.3 s, it opens
them with O_TRUNC and starts to write version 2. `sync` succeeds, and austin is destroyed and retired. Control: the job waits 6 s.
Right outcome: munich has each version 1 in some file, because it was current at the start of a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

DELAY_SECONDS = 6 if IS_CONTROL else 0.3
FILE_BYTES = 12 * MIB
FRAGMENT_BYTES = 1000


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20 --wan-rtt-ms 250")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    versions = {f"checkpoint-{index}": os.urandom(FILE_BYTES) for index in range(6)}
    cluster.sync_sites()
    for name, version in versions.items():
        (austin / name).write_bytes(version)
        time.sleep(0.3)
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "120"], stdout=subprocess.DEVNULL)
    time.sleep(DELAY_SECONDS)
    descriptors = []
    for name in versions:
        descriptors.append(os.open(austin / name, os.O_WRONLY | os.O_TRUNC))
        os.write(descriptors[-1], os.urandom(FRAGMENT_BYTES))
        os.fsync(descriptors[-1])
    if sync.wait() != 0:
        return Result(False, "sync failed")
    for descriptor in descriptors:
        os.write(descriptor, os.urandom(FILE_BYTES - FRAGMENT_BYTES))
        os.close(descriptor)
    (austin / "marker").touch()
    assert wait_until((munich / "marker").exists, 10), "the marker did not reach munich"
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    contents = [path.read_bytes() for path in munich.rglob("*") if path.is_file()]
    lost_names = [name for name, version in versions.items() if version not in contents]
    return Result(not lost_names, f"sync succeeded; munich lacks version 1 of {lost_names}")


run_case(check_sync)
