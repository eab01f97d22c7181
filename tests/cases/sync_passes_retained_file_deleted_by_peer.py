#!/usr/bin/env python3
"""austin saves checkpoint 1 of 64 MiB and runs `sync --to munich`, on a link of 20 Mbit/s. While that waits, it saves checkpoint 2. A
cleanup job at munich sees that, and deletes checkpoint 1, which a reader at munich still has open. As soon as `sync` succeeds, austin is
destroyed and retired. Instead of the reader, TRIGGER=partition cuts off a third site, and TRIGGER=append appends a line to checkpoint 1
after the start of the `sync`. Control: none of these.
Right outcome: munich has all of checkpoint 1 or 2, because checkpoint 1 was saved before a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_BYTES = 64 * MIB
TRIGGER = os.environ.get("TRIGGER", "reader")


def save_by_rename(path: Path, content: bytes) -> None:
    path.with_suffix(".tmp").write_bytes(content)
    path.with_suffix(".tmp").rename(path)


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites {3 if TRIGGER == 'partition' else 2} --shards 2 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    contents, trigger = [os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)], None if IS_CONTROL else TRIGGER
    cluster.sync_sites()
    if trigger == "partition":
        cluster.run_dev("partition", "bengaluru")
    save_by_rename(austin / "checkpoint-1", contents[0])
    start_time = time.monotonic()
    sync = subprocess.Popen([BINARY, "sync", austin, "--to", "munich", "--timeout", "120"], stdout=subprocess.DEVNULL)
    time.sleep(2)
    if trigger == "reader":
        assert wait_until((munich / "checkpoint-1").exists, 10)
        os.open(munich / "checkpoint-1", os.O_RDONLY)
    if trigger == "append":
        with open(austin / "checkpoint-1", "ab") as file:
            file.write(b"verified\n")
    save_by_rename(austin / "checkpoint-2", contents[1])
    assert wait_until((munich / "checkpoint-2").exists, 10)
    (munich / "checkpoint-1").unlink()
    assert sync.wait() == 0, "sync failed"
    sync_seconds = time.monotonic() - start_time
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_dev("heal")
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    files = {str(path.relative_to(munich)): path.read_bytes() for path in munich.rglob("*") if path.is_file()}
    sizes = {name: len(content) for name, content in files.items()}
    return Result(
        any(content[:FILE_BYTES] in contents for content in files.values()),
        f"sync succeeded after {sync_seconds:.0f} s; munich has {sizes=}; site retire: {report[-300:]}",
    )


run_case(check_sync)
