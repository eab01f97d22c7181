#!/usr/bin/env python3
"""Eight mounts keep a file open. Another mount appends to it and changes its owner, first at their site and then at another
site, where a `stat` waits for each change. Right outcome: `sendfile`, the offset of an append and `fchmod` then reflect it on
all eight, without an `fstat`."""

import os
from pathlib import Path

from common import Cluster, Result, run_case, wait_until

MOUNT_COUNT = 8
ROUND_COUNT = 10


def count_sent_bytes(descriptor):
    with open(os.devnull, "wb") as sink:
        return os.sendfile(sink.fileno(), descriptor, 0, 1 << 20)


def can_change_mode(descriptor, uid):
    os.seteuid(uid)
    try:
        os.fchmod(descriptor, 0o666)
    except PermissionError:
        return False
    finally:
        os.seteuid(0)
    return True


def wait_for_attribute(path, name, expected):
    while getattr(path.stat(), name) != expected:
        pass


def check_descriptors(work_directory: Path) -> Result:
    cluster, errors = Cluster(work_directory, f"--sites 2 --shards 2 --mounts {MOUNT_COUNT + 1}"), []
    for site in ["austin", "munich"]:
        source, observed = cluster.get_mount(site) / site, cluster.get_mount("austin") / site
        source.write_bytes(b"a")
        assert wait_until(lambda path=observed: path.exists() and path.stat().st_size == 1, 30)
        paths = [cluster.get_mount("austin", index + 1) / site for index in range(MOUNT_COUNT)]
        descriptors = [os.open(path, os.O_RDONLY) for path in paths]
        for index in range(ROUND_COUNT):
            size, uid = index + 2, 1000 + index
            with source.open("ab") as file:
                file.write(b"b")
            wait_for_attribute(observed, "st_size", size)
            if (counts := [count_sent_bytes(each) for each in descriptors]) != [size] * MOUNT_COUNT:
                errors.append(f"{site}: sendfile gave {counts} of {size} bytes")
            os.chown(source, uid, -1)
            wait_for_attribute(observed, "st_uid", uid)
            if not can_change_mode(descriptors[index % MOUNT_COUNT], uid):
                errors.append(f"{site}: fchmod failed for uid {uid}")
            cluster.sync_sites()
    paths = [cluster.get_mount("austin", index) / "log" for index in range(MOUNT_COUNT)]
    descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT) for path in paths]
    for expected, descriptor in enumerate(descriptors * 3, start=1):
        os.write(descriptor, b"c")
        if (offset := os.lseek(descriptor, 0, os.SEEK_CUR)) != expected:
            errors.append(f"offset {offset} instead of {expected}")
        os.fsync(descriptor)
    return Result(not errors, f"{len(errors)} errors: {errors[:2] + errors[-2:]}")


run_case(check_descriptors, needs_root=True)
