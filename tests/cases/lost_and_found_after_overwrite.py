#!/usr/bin/env python3
"""`input` is at both sites. munich writes `input.gz`, deletes `input`, and is lost before the data of `input.gz` reaches austin.
A user at austin overwrites the unreadable `input.gz`, and munich is then retired. Control: `input.gz` is not changed.
Right outcome: `input` was current at a lost write and the lost site deleted it, so it is saved in /lost+found-munich."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(100_000)
    (austin / "input").write_bytes(content)
    cluster.sync_sites()
    (munich / "input.gz").write_bytes(os.urandom(16 * MIB))
    (munich / "input").unlink()
    assert wait_until(lambda: not (austin / "input").exists(), 10), "the deletion did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    if not IS_CONTROL:
        (austin / "input.gz").write_text("placeholder")
    output = cluster.run_admin("site retire", "munich").stdout
    saved_path = austin / "lost+found-munich" / "input"
    return Result(
        saved_path.exists() and saved_path.read_bytes() == content,
        f"austin holds {[str(path.relative_to(austin)) for path in austin.rglob('*')]}; site retire printed: {output}",
    )


run_case(check_retirement)
