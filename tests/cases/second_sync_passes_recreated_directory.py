#!/usr/bin/env python3
"""One user's `sync` waits for 150 files of 1 MiB on a link of 20 Mbit/s. Another user saves version 1 of out/checkpoint (32 MiB) and runs `sync`.
3 s later the job runs `rm -r out; mkdir out`, and writes version 2 at 64 KiB/s. When the second `sync` has succeeded, the job writes
the rest, and austin is destroyed and retired. With MOVED=1, version 1 comes by rename from a directory of another shard, and the job only
unlinks it. Control: version 1 is created in `out`, and the job only unlinks it.
Right outcome: munich has all of version 1 or of version 2, because version 1 was current at the start of a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

FILE_BYTES, WRITE_BYTES = 32 * MIB, MIB // 64
IS_MOVED = os.environ.get("MOVED") == "1"
SLOT_SHIFT = 51


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path = austin / "out" / "checkpoint"
    for name in "out", *(f"staging{index}" for index in range(16)):
        (austin / name).mkdir()
    slot = path.parent.stat().st_ino >> SLOT_SHIFT
    staging = next(each for each in austin.iterdir() if each.stat().st_ino >> SLOT_SHIFT != slot)
    versions = [os.urandom(MIB), os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)]
    path.write_bytes(versions[0])
    cluster.sync_sites()
    for index in range(150):
        (austin / f"netlist{index}").write_bytes(os.urandom(MIB + 4096))
    subprocess.Popen([BINARY, "sync", austin, "--timeout", "600"], stderr=subprocess.DEVNULL)
    time.sleep(3)
    if IS_MOVED and not IS_CONTROL:
        (staging / "new").write_bytes(versions[1])
        (staging / "new").rename(path)
    else:
        path.write_bytes(versions[1])
    start_time = time.monotonic()
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "150"])
    time.sleep(3)
    path.unlink()
    if not (IS_CONTROL or IS_MOVED):
        path.parent.rmdir()
        path.parent.mkdir()
    with open(path, "wb", buffering=0) as file:
        while sync.poll() is None:
            file.write(versions[2][file.tell() : file.tell() + WRITE_BYTES])
            time.sleep(0.25)
        sync_seconds = time.monotonic() - start_time
        file.write(versions[2][file.tell() :])
    assert sync.returncode == 0, "sync failed"
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", "--timeout", 120, timeout=130).stdout
    contents = {str(each.relative_to(munich)): each.read_bytes() for each in munich.rglob("checkpoint*")}
    return Result(
        any(content in versions[1:] for content in contents.values()),
        f"sync succeeded after {sync_seconds:.0f} s; sizes at munich: { {name: len(content) for name, content in contents.items()} }; "
        f"site retire: {report[-400:]}",
    )


run_case(check_sync)
