#!/usr/bin/env python3
"""Two mounts of austin keep a log open with O_RDWR | O_APPEND. Munich writes it once, and the sites converge. The two then
append in turn under flock. Control: munich does not write. Right outcome: one file has all records."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "log").write_bytes(b"0;")
    descriptors = [os.open(austin / "log", os.O_RDWR | os.O_APPEND)]
    cluster.sync_sites()
    if not IS_CONTROL:
        (munich / "log").write_bytes(b"0;m;")
    cluster.sync_sites()
    descriptors.insert(0, os.open(cluster.get_mount("austin", 1) / "log", os.O_RDWR | os.O_APPEND))
    expected = (munich / "log").read_bytes()
    for index in range(6):
        descriptor, record = descriptors[index % 2], b"r%d;" % index
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, record)
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        expected += record
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("log*")}
    return Result(contents["log"] == expected, f"{contents=}")


run_case(check_file)
