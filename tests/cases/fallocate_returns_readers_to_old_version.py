#!/usr/bin/env python3
"""An editor at austin has read a file, and munich rewrites it. A reader, another process, locks it and reads the new version. The editor
calls `posix_fallocate` for a range that its own version has, and writes nothing. Control: it does not call that.
Right outcome: the reader never gets the replaced bytes again, unless the call has saved them as a version."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"o" * 12)
    editor, reader = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
    os.read(editor, 12)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    fcntl.flock(reader, fcntl.LOCK_SH)
    reads = [os.pread(reader, 20, 0)]
    fcntl.flock(reader, fcntl.LOCK_UN)
    if not IS_CONTROL:
        process = PROCESS_CONTEXT.Process(target=os.posix_fallocate, args=(editor, 0, 12))
        process.start()
        process.join()
    os.fsync(editor)
    reads.append(os.pread(reader, 20, 0))
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(reads[1] in contents, f"{reads=}, {contents=}")


run_case(check_reads)
