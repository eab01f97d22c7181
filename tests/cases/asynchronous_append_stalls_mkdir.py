#!/usr/bin/env python3
"""Two mounts append records of 200 kB with io_submit, through O_RDWR | O_APPEND descriptors, while another process creates
directories on both. Control: write instead of io_submit. Right outcome: no record is torn, and no mkdir takes 1.5 s."""

import ctypes
import os
import platform
import struct
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, MissingRequirementError, Result, run_case

DURATION_SECONDS = 8
RECORDS = [letter * 199_999 + b"\n" for letter in (b"A", b"B")]
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE = 1


def append_records(path: Path, record: bytes, deadline: float) -> None:
    descriptor, buffer = os.open(path, os.O_RDWR | os.O_APPEND), ctypes.create_string_buffer(record)
    syscall, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.create_string_buffer(32)
    request = struct.pack("16xH2xIQQ24x", IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(record))
    assert syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    while time.monotonic() < deadline:
        if IS_CONTROL:
            assert os.write(descriptor, record) == len(record)
        else:
            assert syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1
            assert syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
            assert struct.unpack("16xq8x", event.raw) == (len(record),)
        time.sleep(0.01)
    os.close(descriptor)


def check_records(work_directory: Path) -> Result:
    if platform.machine() != "x86_64" or not Path("/proc/sys/fs/aio-nr").exists():
        raise MissingRequirementError("the case needs the AIO system calls of x86_64")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    paths[0].touch()
    deadline, writers = time.monotonic() + DURATION_SECONDS, []
    for path, record in zip(paths, RECORDS, strict=True):
        writers.append(PROCESS_CONTEXT.Process(target=append_records, args=(path, record, deadline)))
        writers[-1].start()
    latencies: list[float] = []
    while (start_time := time.monotonic()) < deadline:
        paths[len(latencies) % 2].with_name(str(len(latencies))).mkdir()
        latencies.append(time.monotonic() - start_time)
    for writer in writers:
        writer.join()
        assert writer.exitcode == 0
    lines = paths[1].read_bytes().splitlines(keepends=True)
    torn_count = sum(line not in RECORDS for line in lines)
    summary = f"{torn_count} of {len(lines)} records are torn; the slowest mkdir took {max(latencies):.1f} s"
    return Result(torn_count == 0 and ("IGNORES_LATENCY" in os.environ or max(latencies) < 1.5), summary)


run_case(check_records)
