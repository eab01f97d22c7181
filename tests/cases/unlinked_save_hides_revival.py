#!/usr/bin/env python3
"""A log is open on two mounts of each of two sites. Munich removes it, and a save at austin revives it. Munich's writer then saves to
its unlinked file. The second mount at austin calls `fchmod` with mode 600 on its descriptor.
Control: munich's writer saves nothing.
Right outcome: the revived file has mode 600."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def save_line(descriptor: int, line: bytes) -> None:
    os.write(descriptor, line)
    os.fsync(descriptor)


def check_mode(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    paths = [cluster.get_mount(site, index) / "log" for site in ("austin", "munich") for index in range(2)]
    paths[0].write_bytes(b"base\n")
    cluster.sync_sites()
    austin_writer, austin_reader, munich_writer, _ = (
        os.open(path, flags) for path, flags in zip(paths, [os.O_WRONLY | os.O_APPEND, os.O_RDONLY] * 2, strict=True)
    )
    paths[2].unlink()
    cluster.sync_sites()
    save_line(austin_writer, b"austin\n")
    cluster.sync_sites()
    if not IS_CONTROL:
        save_line(munich_writer, b"munich\n")
    cluster.sync_sites()
    os.fchmod(austin_reader, 0o600)
    mode = paths[0].stat().st_mode & 0o777
    return Result(mode == 0o600, f"fchmod succeeded; mode={mode:o}")


run_case(check_mode)
