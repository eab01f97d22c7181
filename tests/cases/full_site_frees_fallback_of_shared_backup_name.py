#!/usr/bin/env python3
"""a/model, of 24 MiB, and b/model, of 100 kB, are at both sites, and users fill the disks of munich. For each of the two, a job at austin
runs `mv DIR old; mkdir DIR; write DIR/model; rm -r old`. austin is lost as soon as munich has made room, or after 75 s, and is retired.
MODE=file: `mv DIR/model old; write DIR/model; rm old`. MODE=edit: only for a, `mv a/model old; write a/model; overwrite old; rm old`.
Control: each has its own backup name; with MODE=edit, `old` is not overwritten.
Right outcome: munich has the old or the new content of a/model in full."""

import contextlib
import os
import shutil
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until

MODE = os.environ.get("MODE", "directory")


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 8")
    limit_disks(cluster, "munich")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    contents = {"a": [os.urandom(24 * MIB), os.urandom(20 * MIB)], "b": [os.urandom(100_000), os.urandom(100_000)]}
    for name, versions in contents.items():
        (austin / name).mkdir()
        (austin / name / "model").write_bytes(versions[0])
    cluster.sync_sites(90)
    with contextlib.suppress(OSError):
        for index in range(160):
            (munich / f"filler-{index}").write_bytes(os.urandom(MIB))
    for name, versions in contents.items():
        backup, path = austin / (f"{name}.old" if IS_CONTROL else "old"), austin / name / "model"
        if MODE == "directory":
            path.parent.rename(backup)
            path.parent.mkdir()
            path.write_bytes(versions[1])
            shutil.rmtree(backup)
        elif MODE == "file" or name == "a":
            path.rename(backup)
            path.write_bytes(versions[1])
            if MODE == "edit" and not IS_CONTROL:
                backup.write_bytes(contents["b"][0])
            backup.unlink()

    def get_stored_bytes() -> int:
        return max(node["data"]["stored_bytes"] for node in cluster.get_status()["sites"][1]["nodes"])

    full_bytes = get_stored_bytes()
    has_freed = wait_until(lambda: get_stored_bytes() < full_bytes - 8 * MIB, 75)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    output = cluster.run_admin("site retire", "austin", "--timeout", 60, timeout=70).stdout
    paths = [path for path in munich.rglob("*") if path.is_file() and not path.name.startswith("filler")]
    sizes = {str(path.relative_to(munich)): path.stat().st_size for path in paths}
    return Result(any(path.read_bytes() in contents["a"] for path in paths), f"{MODE=}; {has_freed=}; {sizes=}; {output[-300:]}")


run_case(check_retirement, needs_root=True)
