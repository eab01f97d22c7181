#!/usr/bin/env python3
"""A file has the links private/f (mode of the directory: 700) and public/f, and its owner has private/f open at austin. bengaluru, which
is cut off, removes private/f. munich then removes public/f, and austin merges that: its only name there is private. After the heal,
the owner saves confidential bytes through the descriptor. Control: munich's call precedes bengaluru's.
Right outcome: the file returns as private/f, the last name that it had at austin."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002


def check_revival(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])
    run_as_user(OWNER_UID, "sh", "-ec", "mkdir public; mkdir -m 700 private; echo old > private/f; ln private/f public/f", cwd=austin)
    cluster.sync_sites()
    os.seteuid(OWNER_UID)
    descriptor = os.open(austin / "private/f", os.O_WRONLY | os.O_APPEND)
    os.seteuid(0)
    cluster.run_dev("partition", "bengaluru")
    links = [bengaluru / "private/f", munich / "public/f"]
    for link in reversed(links) if IS_CONTROL else links:
        run_as_user(OWNER_UID, "rm", link)
    assert wait_until(lambda: not (austin / "public/f").exists(), 30) and (austin / "private/f").exists()
    cluster.run_dev("heal")
    assert wait_until(lambda: not (austin / "private/f").exists(), 30)
    os.seteuid(OWNER_UID)
    os.write(descriptor, b"confidential")
    os.close(descriptor)
    os.seteuid(0)
    cluster.sync_sites()
    paths = [str(path.relative_to(munich)) for path in munich.rglob("*") if path.is_file()]
    exposed = [path for path in paths if "confidential" in run_as_user(OTHER_UID, "cat", munich / path, check=False).stdout]
    return Result(paths == ["private/f"] and not exposed, f"files: {paths}; uid {OTHER_UID} reads {exposed}")


run_case(check_revival, needs_root=True)
