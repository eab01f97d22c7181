#!/usr/bin/env python3
"""On a link of 10 Mbit/s, a build at austin writes 7,500 files of 12 KiB. Early on, a job saves version 1 of a checkpoint of 1 MiB.
After the build, austin runs `sync`. While that waits, the job opens the checkpoint with O_TRUNC and slowly writes version 2.
With MODE=unlink it first deletes the checkpoint. A partition during the build only makes the backlog deterministic.
Control: the build writes the same bytes as 750 files.
Right outcome: munich has fetched version 1 when `sync` succeeds, because it was current when the `sync` started."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

SCALE = 10 if IS_CONTROL else 1
FILE_BYTES = 12 * 1024 * SCALE


def write_files(directory: Path, indexes: range) -> None:
    def write_file(index: int) -> None:
        (directory / str(index % 16) / str(index)).write_bytes(os.urandom(FILE_BYTES))

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(write_file, indexes))


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    versions = [os.urandom(MIB) for _ in range(3)]
    (austin / "checkpoint").write_bytes(versions[0])
    for index in range(16):
        (austin / str(index)).mkdir()
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    write_files(austin, range(2800 // SCALE))
    (austin / "checkpoint").write_bytes(versions[1])
    write_files(austin, range(2800 // SCALE, 7500 // SCALE))
    cluster.run_dev("heal")
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "130"], stdout=subprocess.DEVNULL)
    time.sleep(2)
    if os.environ.get("MODE") == "unlink":
        (austin / "checkpoint").unlink()
    with open(austin / "checkpoint", "wb", buffering=0) as file:
        file.write(versions[2][:8192])
        wait_until(lambda: sync.poll() is not None, 135)
    if sync.wait() != 0:
        return Result(False, "sync failed")
    # This precedes any collection round that could free version 1.
    segments = (cluster.directory / "data").glob("munich-*/chunks/*")
    has_version = any(versions[1][5000:5064] in segment.read_bytes() for segment in segments)
    return Result(has_version, f"sync succeeded; {has_version=}; size={(munich / 'checkpoint').stat().st_size}")


run_case(check_sync)
