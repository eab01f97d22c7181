#!/usr/bin/env python3
"""Two mounts have one file open. The first writes 8 KiB at its end. An `O_DIRECT` write of the second, at a higher offset,
then fails with EDQUOT. The first mount calls `fsync` and `close`, which succeed. Control: the second write fits the quota.
METHOD selects the interface of that write: `aio` (default) or `io_uring`.
Right outcome: the refused write has no effect, so the file has the 8 KiB of the first mount."""

import ctypes
import errno
import mmap
import os
import time
from pathlib import Path

from append_races import AIO_WRITE, URING_WRITE, AioContext, Ring
from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command

METHOD = os.environ.get("METHOD", "aio")
BLOCK_BYTES = 4096
HEADER, SAVED_BYTES = b"h" * BLOCK_BYTES, b"s" * 2 * BLOCK_BYTES


def write_block(descriptor: int, offset: int) -> str:
    """Returns `success` or the name of the errno."""
    block = (ctypes.c_char * BLOCK_BYTES).from_buffer(mmap.mmap(-1, BLOCK_BYTES))
    try:
        if METHOD == "aio":
            AioContext().run_request(AIO_WRITE, descriptor, block, offset)
        else:
            Ring().run_request(URING_WRITE, descriptor, block, offset)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2 --shards 1 --wan none")
    first_path, second_path = (cluster.get_mount("austin", index) / "project" / "file" for index in range(2))
    run_command(BINARY, "fileset", "create", first_path.parent)
    run_command(BINARY, "fileset", "set", first_path.parent, "--quota-bytes", "10M")
    time.sleep(2)
    first_path.write_bytes(HEADER)
    second = os.open(second_path, os.O_WRONLY | os.O_DIRECT)
    first = os.open(first_path, os.O_WRONLY)
    os.pwrite(first, SAVED_BYTES, len(HEADER))
    outcome = write_block(second, MIB if IS_CONTROL else 20 * MIB)
    os.fsync(first)
    os.close(first)
    os.close(second)
    content = first_path.read_bytes()
    return Result(
        content.startswith(HEADER + SAVED_BYTES),
        f"the {METHOD} write gave {outcome}; size={len(content)}, with {content.count(b's')} of {len(SAVED_BYTES)} synced bytes",
    )


run_case(check_file)
