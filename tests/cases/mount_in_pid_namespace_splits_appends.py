#!/usr/bin/env python3
"""A mount's process runs in a PID namespace of its own, as in a container, and its users are outside. One appends
records of 3,000 bytes through O_RDWR | O_APPEND, as does a user of another mount. A third process creates directories.
Control: the mount shares the PID namespace of its users. Right outcome: every record is contiguous."""

import itertools
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

RECORD_COUNT = 3000
RECORDS = [b"a" * 2999 + b"\n", b"b" * 2999 + b"\n"]


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount_point, other_path = work_directory / "container", cluster.get_mount("austin") / "log"
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount_point]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount_point.is_mount, 20)
    other_path.touch()
    is_finished = PROCESS_CONTEXT.Event()

    def append_on_other_mount() -> None:
        while not is_finished.wait(0.01):
            with other_path.open("a+b", buffering=0) as file:
                file.write(RECORDS[1])

    def create_directories() -> None:
        for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            (mount_point / f"directory-{index}").mkdir()

    processes = [PROCESS_CONTEXT.Process(target=target) for target in (append_on_other_mount, create_directories)]
    for process in processes:
        process.start()
    with (mount_point / "log").open("a+b", buffering=0) as file:
        for _ in range(RECORD_COUNT):
            file.write(RECORDS[0])
    is_finished.set()
    for process in processes:
        process.join()
    lines = other_path.read_bytes().splitlines(keepends=True)
    torn_count = sum(line not in RECORDS for line in lines)
    return Result(torn_count == 0, f"{torn_count} of {len(lines)} records are torn")


run_case(check_records, commands=["unshare"], needs_root=True)
