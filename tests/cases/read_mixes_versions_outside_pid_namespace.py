#!/usr/bin/env python3
"""One mount saves one letter after another in the first and the last byte of a file of 128 MiB. A second mount runs in a PID namespace
of its own. Outside it, one process reads the file there with single calls, and another calls stat.
Control: the mount shares the namespace. Right outcome: each read has one letter."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

DURATION_SECONDS = 40
FILE_BYTES = 128 * MIB
HAS_OWN_WRITER = "HAS_OWN_WRITER" in os.environ


def overwrite_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    for letter in itertools.cycle(b"bcdefghijklmnopqrstuvwxyz"):
        for offset in 0, FILE_BYTES - 1:
            os.pwrite(descriptor, bytes([letter]), offset)
        os.fsync(descriptor)
        time.sleep(1)


def write_middle_byte(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    for value in itertools.cycle(range(256)):
        os.pwrite(descriptor, bytes([value]), FILE_BYTES // 2)
        time.sleep(0.01)


def poll_attributes(path: Path) -> None:
    while True:
        path.stat()


def check_reads(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "container"
    mount.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount]
    subprocess.Popen(([] if IS_CONTROL or HAS_OWN_WRITER else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount.is_mount, 20)
    writer_path, reader_path = cluster.get_mount("austin") / "data", mount / "data"
    writer_path.touch()
    os.truncate(writer_path, FILE_BYTES)
    PROCESS_CONTEXT.Process(target=overwrite_file, args=(writer_path,)).start()
    PROCESS_CONTEXT.Process(target=poll_attributes, args=(reader_path,)).start()
    if HAS_OWN_WRITER and not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=write_middle_byte, args=(reader_path,)).start()
    descriptor, deadline, read_count = os.open(reader_path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS, 0
    while (start_time := time.monotonic()) < deadline:
        content = os.pread(descriptor, FILE_BYTES, 0)
        read_count += 1
        if content[0] != content[-1]:
            return Result(False, f"read {read_count} took {time.monotonic() - start_time:.1f} s, and has {content[:1]!r} and {content[-1:]!r}")
    return Result(True, f"each of {read_count} reads has one letter")


run_case(check_reads, commands=["unshare"], needs_root=not HAS_OWN_WRITER)
