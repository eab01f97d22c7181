#!/usr/bin/env python3
"""An editor at austin has read a file, and munich rewrites it. Another handle of the mount locks and reads the new version, and is in
the middle of a change when the editor, another process, writes. Control: the editor does not write.
Right outcome: one version has exactly that change. The editor's write is refused, or is a version of its own. A store
to a mapping also keeps the version of munich."""

import errno
import fcntl
import mmap
import os
import sys
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

NAMES = ["locked", "unlocked", "mapped"]


def write_byte(descriptor: int) -> None:
    """Exits with the error number of the write."""
    try:
        os.pwrite(descriptor, b"E", 0)
    except OSError as error:
        sys.exit(error.errno)


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    descriptors, expected = {}, {name: {b"mmmmmm12"} for name in NAMES}
    for name in NAMES:
        (austin / name).write_bytes(b"oooo")
        descriptors[name] = [os.open(austin / name, os.O_RDWR) for _ in range(2)]
        os.read(descriptors[name][0], 4)
    cluster.sync_sites()
    for name in NAMES:
        (munich / name).write_bytes(b"m" * 8)
    cluster.sync_sites()
    for name, (editor, holder) in descriptors.items():
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.pread(holder, 8, 0)
        if name != "locked":
            fcntl.flock(holder, fcntl.LOCK_UN)
        with mmap.mmap(holder, 8) if name == "mapped" else open(holder, "r+b", buffering=0, closefd=False) as file:
            file.seek(6)
            file.write(b"1")
            if not IS_CONTROL:
                process = PROCESS_CONTEXT.Process(target=write_byte, args=(editor,))
                process.start()
                process.join()
                assert process.exitcode in (0, errno.ESTALE), f"{name}: {process.exitcode=}"
                if process.exitcode == 0:
                    expected[name].add(b"Eooo")
            file.write(b"2")
            file.flush()
        os.close(holder)
        os.close(editor)
    cluster.sync_sites()
    contents = {name: {path.read_bytes() for path in munich.glob(f"{name}*")} for name in NAMES}
    # The kernel does not tell whose mapping a store came from, and the editor has not read this version.
    expected["mapped"].add(b"m" * 8)
    return Result(contents == expected, f"{contents=}")


run_case(check_versions)
