#!/usr/bin/env python3
"""One mount creates a file, a second one opens it, and it is unlinked at once, as programs do with shared scratch files. The
first then writes and calls `fsync`, and the second reads. Control: a local directory.
Right outcome: the second handle reads the saved bytes, whichever mount has unlinked the file and whatever its access mode is."""

import itertools
import os
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

ACCESS_MODES = {"O_RDONLY": os.O_RDONLY, "O_RDWR": os.O_RDWR}


def check_reads(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 3")
    failures = []
    for index, (unlinking_mount, mode) in enumerate(itertools.product(range(3), ACCESS_MODES)):
        paths = [cluster.get_mount("austin", mount) / f"scratch-{index}" for mount in range(3)]
        writer = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
        reader = os.open(paths[1], ACCESS_MODES[mode])
        paths[unlinking_mount].unlink()
        os.write(writer, b"saved")
        os.fsync(writer)
        if (content := os.pread(reader, 100, 0)) != b"saved":
            failures.append(f"unlinking_mount={unlinking_mount} {mode}: {content!r}")
        os.close(writer)
        os.close(reader)
    return Result(not failures, f"{len(failures)} of 6 readers miss the saved bytes: {failures}")


run_case(check_reads)
