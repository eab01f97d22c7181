#!/usr/bin/env python3
"""A job at munich stores to a shared mapping. A racing write at austin makes the job's version a conflict copy. A program on
another mount of munich opens that copy for writing, and a user renames the copy over the file, so both now use one file.
The job stores, the program writes other bytes, and the job stores again. Control: the program opens the file after the rename.
Right outcome: the job gets no signal and no error, and munich has one file with all the edits."""

import mmap
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

EXPECTED_CONTENTS = [b"abcd"]


def run_job(cluster: Cluster) -> None:
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    cluster.run_dev("partition", "munich")
    mapping = mmap.mmap(os.open(munich / "data", os.O_RDWR), 4)
    mapping[0:1] = b"a"
    mapping.flush()
    (austin / "data").write_bytes(b"austin")
    cluster.run_dev("heal")
    cluster.sync_sites()

    (copy,) = other_mount.glob("data.conflict-*")
    descriptor = None if IS_CONTROL else os.open(copy, os.O_WRONLY)
    copy.rename(other_mount / "data")
    mapping[1:2] = b"b"
    descriptor = descriptor or os.open(other_mount / "data", os.O_WRONLY)
    os.pwrite(descriptor, b"c", 2)
    os.close(descriptor)
    mapping[3:4] = b"d"
    mapping.flush()


def check_job(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    (cluster.get_mount("austin") / "data").write_bytes(b"....")
    cluster.sync_sites()
    job = PROCESS_CONTEXT.Process(target=run_job, args=(cluster,))
    job.start()
    job.join()
    cluster.sync_sites()
    contents = [path.read_bytes() for path in sorted(cluster.get_mount("munich", 1).glob("data*"))]
    return Result(
        job.exitcode == 0 and contents == EXPECTED_CONTENTS,
        f"the job ended with status {job.exitcode}, and the files have {contents}",
    )


run_case(check_job)
