#!/usr/bin/env python3
"""A site has nine nodes in three racks, and a large file. All nodes of one rack are killed.
Right outcome: the file is readable, new files and directories can be written, and they reach the other site."""

import os
from pathlib import Path

from common import Cluster, Result, run_case, wait_until

FILE_BYTES = 32 << 20


def check_rack_failure(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --nodes 9 --racks 3 --shards 4 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    old, new = os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)
    (munich / "old").write_bytes(old)
    cluster.sync_sites()

    def is_rack_tolerant() -> bool:
        status = cluster.get_status()
        return not status["problems"] and all(node["rack"] for node in status["sites"][0]["nodes"])

    assert wait_until(is_rack_tolerant, 90), cluster.get_status()["problems"]
    names = [node["name"] for node in cluster.get_status()["sites"][0]["nodes"] if node["rack"] == "rack-0"]
    cluster.kill_nodes(names)
    for index in range(16):
        (austin / str(index)).mkdir()
        (austin / str(index) / "file").write_text("saved")
    (austin / "new").write_bytes(new)
    cluster.sync_sites()
    are_equal = [(austin / "old").read_bytes() == old, (munich / "new").read_bytes() == new]
    return Result(len(names) == 3 and all(are_equal), f"killed {names}; {are_equal=}")


run_case(check_rack_failure)
