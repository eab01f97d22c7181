#!/usr/bin/env python3
"""austin saves version 1 of a checkpoint of 64 MiB and runs `sync`. While that waits, the job saves version 2 within 15 s. With
MODE=truncate (the default) it opens the file with O_TRUNC, and with MODE=unlink it deletes the file first. The link has 20 Mbit/s.
As soon as `sync` has succeeded and version 2 is closed, austin is destroyed and retired.
Control: version 2 is saved by rename.
Right outcome: munich has all of version 1 or of version 2, because version 1 was saved before a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

FILE_BYTES = 64 * MIB
WRITE_SECONDS = float(os.environ.get("WRITE_SECONDS", "15"))
MODE = "rename" if IS_CONTROL else os.environ.get("MODE", "truncate")


def rewrite_file(path: Path, content: bytes) -> None:
    output_path = path.with_suffix(".tmp") if MODE == "rename" else path
    if MODE == "unlink":
        path.unlink()
    with open(output_path, "wb", buffering=0) as file:
        for offset in range(0, len(content), MIB):
            file.write(content[offset : offset + MIB])
            time.sleep(WRITE_SECONDS * MIB / len(content))
    if MODE == "rename":
        output_path.rename(path)


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    path = cluster.get_mount("austin") / "checkpoint"
    versions = [os.urandom(MIB), os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)]
    path.write_bytes(versions[0])
    cluster.sync_sites()
    path.with_suffix(".tmp").write_bytes(versions[1])
    path.with_suffix(".tmp").rename(path)
    start_time = time.monotonic()
    sync = subprocess.Popen([BINARY, "sync", path.parent, "--timeout", "150"], stdout=subprocess.DEVNULL)
    time.sleep(3)
    rewrite_file(path, versions[2])
    close_seconds, was_waiting = time.monotonic() - start_time, sync.poll() is None
    if sync.wait() != 0:
        return Result(False, "sync failed")
    sync_seconds = time.monotonic() - start_time
    potential_loss = cluster.get_status()["sites"][0]["potential_loss"]
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    content = (cluster.get_mount("munich") / "checkpoint").read_bytes()
    version = versions.index(content) if content in versions else None
    return Result(
        version in (1, 2),
        f"version 2 was closed after {close_seconds:.0f} s (sync was_waiting={was_waiting}); sync succeeded by "
        f"{sync_seconds:.0f} s, with potential_loss={potential_loss}; munich has version={version}, size={len(content)}; "
        f"site retire: {report[-400:]}",
    )


run_case(check_sync)
