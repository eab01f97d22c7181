#!/usr/bin/env python3
"""A process at austin opens two files whose data is then lost with munich. After `site retire` has restored both, it appends to one
and overwrites 3 bytes of the other. Other processes then open and read the files. Control: it opens them after the retirement.
Right outcome: the restored files stay readable through new descriptors, and the writes succeed."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until

FLAGS = {"log": os.O_WRONLY | os.O_APPEND, "table": os.O_RDWR}


def check_descriptors(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in FLAGS:
        (munich / name).write_bytes(b"o" * 20_000)
    cluster.sync_sites()
    for name in FLAGS:
        (munich / name).write_bytes(os.urandom(16 * MIB))
    (munich / "done").mkdir()
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    open_files = lambda: {name: os.open(austin / name, flags) for name, flags in FLAGS.items()}
    descriptors = {} if IS_CONTROL else open_files()
    cluster.run_admin("site retire", "munich", timeout=120)
    descriptors, faults = descriptors or open_files(), []

    def check_reads(label: str) -> None:
        for name in FLAGS:
            process = run_command("cat", austin / name, check=False)
            if process.returncode != 0:
                faults.append(f"`cat {name}` {label}: {process.stdout[-20:]}")

    for name, descriptor in descriptors.items():
        try:
            os.write(descriptor, b"new")
            os.fsync(descriptor)
        except OSError as error:
            faults.append(f"save of {name}: {error.strerror}")
    check_reads("after the write")
    for descriptor in descriptors.values():
        try:
            os.close(descriptor)
        except OSError:
            pass
    check_reads("after close")
    return Result(not faults, str(faults))


run_case(check_descriptors, needs_root=True)
