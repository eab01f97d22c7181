#!/usr/bin/env python3
"""Users fill the 128 MiB disks of munich. austin saves version 1 of a checkpoint and runs `sync`, which waits. The job then
deletes the file (MODE=truncate: truncates it), and saves version 2 after 10 s. If `sync` succeeds, austin is destroyed and
retired. Control: the disks are not filled.
Right outcome: `sync` fails, or munich has all of version 1 or of version 2."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command

MODE = os.environ.get("MODE", "unlink")
PAUSE_SECONDS = float(os.environ.get("PAUSE_SECONDS", "10"))


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    cluster.run_dev("down")
    for directory in list((cluster.directory / "data").glob("munich-*")):
        copy = directory.rename(cluster.directory / "copy")
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", directory)
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")
    path, munich = cluster.get_mount("austin") / "checkpoint", cluster.get_mount("munich")
    versions = [os.urandom(MIB), os.urandom(24 * MIB), os.urandom(24 * MIB)]
    path.write_bytes(versions[0])
    cluster.sync_sites()
    with contextlib.suppress(OSError):
        for index in range(0 if IS_CONTROL else 128):
            (munich / f"filler-{index}").write_bytes(os.urandom(MIB))
    path.write_bytes(versions[1])
    sync = subprocess.Popen([BINARY, "sync", path.parent, "--timeout", "45"], stdout=subprocess.DEVNULL)
    time.sleep(3)
    if MODE == "unlink":
        path.unlink()
    else:
        path.write_bytes(b"")
    time.sleep(PAUSE_SECONDS)
    path.write_bytes(versions[2])
    was_waiting = sync.poll() is None
    if sync.wait() != 0:
        return Result(not IS_CONTROL, "sync failed")
    time.sleep(2)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    for filler in munich.glob("filler-*"):
        filler.unlink()
    report = cluster.run_admin("site retire", "austin", "--timeout", 80, timeout=90).stdout
    content = (munich / path.name).read_bytes() if (munich / path.name).exists() else None
    version = versions.index(content) if content in versions else None
    return Result(
        version in (1, 2),
        f"sync succeeded ({was_waiting=} when version 2 was closed); munich has {version=}, size={len(content or b'')}; "
        f"site retire: {report[-300:]}",
    )


run_case(check_sync, needs_root=True)
