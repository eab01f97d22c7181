#!/usr/bin/env python3
"""A tool writes `netlist` and `report` in turn, and both reach all sites. munich then rewrites `netlist`, writes `report.gz`,
deletes `report`, and is lost before the new data arrives. Control: the tool closes `netlist` before it opens `report`.
Right outcome: `report` was current at a lost write and the lost site deleted it, so it is saved in /lost+found-munich."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

PART_BYTES = 10_000


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(10 * PART_BYTES)
    if IS_CONTROL:
        (munich / "netlist").write_bytes(os.urandom(len(content)))
        (munich / "report").write_bytes(content)
    else:
        with open(munich / "netlist", "wb", buffering=0) as netlist, open(munich / "report", "wb", buffering=0) as report:
            for offset in range(0, len(content), PART_BYTES):
                netlist.write(os.urandom(PART_BYTES))
                report.write(content[offset : offset + PART_BYTES])
    cluster.sync_sites()
    (munich / "netlist").write_bytes(os.urandom(16 * MIB))
    (munich / "report.gz").write_bytes(os.urandom(16 * MIB))
    (munich / "report").unlink()
    assert wait_until(lambda: not (austin / "report").exists(), 10), "the deletion did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    output = cluster.run_admin("site retire", "munich").stdout
    contents = {str(path.relative_to(austin)): path.read_bytes() for path in austin.rglob("*") if path.is_file()}
    sizes = {name: len(data) for name, data in contents.items()}
    return Result(content in contents.values(), f"austin holds {sizes}; site retire printed: {output}")


run_case(check_retirement)
