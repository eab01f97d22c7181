#!/usr/bin/env python3
"""`report` is at both sites. munich archives it as `report.gz`, and runs its tool twice more. The first new `report` is small and
arrives. munich is lost before the data of `report.gz` and of the second arrives. Control: the tool runs only once more.
Right outcome: the archived `report` was current at a lost write and the lost site overwrote it, so retirement saves it."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(100_000)
    (munich / "report").write_bytes(content)
    cluster.sync_sites()
    (munich / "report.gz").write_bytes(os.urandom(16 * MIB))
    (munich / "report").write_text("error: no license\n")
    if not IS_CONTROL:
        (munich / "report").write_bytes(os.urandom(16 * MIB))
    (munich / "marker").touch()
    assert wait_until((austin / "marker").exists, 10), "the marker did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    output = cluster.run_admin("site retire", "munich").stdout
    contents = {str(path.relative_to(austin)): path.read_bytes() for path in austin.rglob("*") if path.is_file()}
    sizes = {name: len(data) for name, data in contents.items()}
    return Result(content in contents.values(), f"austin holds {sizes}; site retire printed: {output}")


run_case(check_retirement)
