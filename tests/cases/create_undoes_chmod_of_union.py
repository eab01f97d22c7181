#!/usr/bin/env python3
"""Both sites create `work`, and munich runs `chmod 700 work`. After convergence, austin creates a file in the union, and
munich, which has not received that file, later runs `chmod 755 work`.
Control: austin creates no file.
Right outcome: the mode is 755, because no change of access has raced that `chmod`."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_union_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "work" for site in ("austin", "munich"))
    cluster.run_dev("partition", "munich")
    austin.mkdir()
    munich.mkdir()
    munich.chmod(0o700)
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    if not IS_CONTROL:
        (austin / "file").touch()
    munich.chmod(0o755)
    cluster.run_dev("heal")
    cluster.sync_sites()
    mode = munich.stat().st_mode & 0o7777
    return Result(mode == 0o755, f"{mode=:o}")


run_case(check_union_access)
