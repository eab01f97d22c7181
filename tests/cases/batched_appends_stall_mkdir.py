#!/usr/bin/env python3
"""Ten times a second, one io_submit appends 200 kB to each of two files, through O_RDWR | O_APPEND descriptors.
Another process creates a directory. Control: each append has its own io_submit. Right outcome: the mkdir takes under 1.5 s."""

import ctypes
import os
import platform
import struct
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, MissingRequirementError, Result, run_case

MKDIR_TIMEOUT_SECONDS = 16
RECORD_BYTES = 200_000
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE = 1


def append_records(mount: Path) -> None:
    descriptors = [os.open(mount / name, os.O_RDWR | os.O_APPEND | os.O_CREAT) for name in ("first", "second")]
    buffer, events = ctypes.create_string_buffer(b"x" * RECORD_BYTES), ctypes.create_string_buffer(64)
    requests = [struct.pack("16xH2xIQQ24x", IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), RECORD_BYTES) for descriptor in descriptors]
    syscall, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    assert syscall(SYS_IO_SETUP, len(requests), ctypes.byref(context)) == 0
    while True:
        for batch in [requests[:1], requests[1:]] if IS_CONTROL else [requests]:
            assert syscall(SYS_IO_SUBMIT, context, len(batch), (ctypes.c_char_p * len(batch))(*batch)) == len(batch)
            assert syscall(SYS_IO_GETEVENTS, context, len(batch), len(batch), events, None) == len(batch)
        time.sleep(0.1)


def check_latency(work_directory: Path) -> Result:
    if platform.machine() != "x86_64" or not Path("/proc/sys/fs/aio-nr").exists():
        raise MissingRequirementError("the case needs the AIO system calls of x86_64")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    writer = PROCESS_CONTEXT.Process(target=append_records, args=(mount,))
    writer.start()
    time.sleep(1)
    creator, start_time = PROCESS_CONTEXT.Process(target=(mount / "directory").mkdir), time.monotonic()
    creator.start()
    creator.join(MKDIR_TIMEOUT_SECONDS)
    elapsed_seconds, saved_bytes = time.monotonic() - start_time, (other_mount / "first").stat().st_size
    assert writer.is_alive()
    return Result(creator.exitcode == 0 and elapsed_seconds < 1.5, f"after {elapsed_seconds:.1f} s: {creator.exitcode=}, {saved_bytes=}")


run_case(check_latency)
