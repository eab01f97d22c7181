#!/usr/bin/env python3
"""Five edits of a file with mode 6777, each followed by `fstat`. Control: tmpfs, where user 65534 stands for squashed root.
Right outcome: `fallocate` within the size, a write by squashed root, and a write after another mount's `chmod` clear the set-id
bits at once. A store to a mapping keeps them."""

import mmap
import os
import stat
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def store_byte(descriptor: int) -> None:
    with mmap.mmap(descriptor, 1) as mapping:
        mapping[0] = 65
        mapping.flush()


def check_modes(work_directory: Path) -> Result:
    squashed = first = second = work_directory / "squashed"
    squashed.mkdir()
    if IS_CONTROL:
        run_command("mount", "-t", "tmpfs", "-o", "nosuid", "tmpfs", squashed)
    else:
        cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
        first, second = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
        run_command(BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--squash-root", "--log-file", "log", squashed)
    write_byte, faults = lambda descriptor: os.write(descriptor, b"x"), []
    for name, mount, uid, edit, expected_mode in [
        ("fallocate", first, 1002, lambda descriptor: os.posix_fallocate(descriptor, 0, 2), 0o777),
        ("squashed-write", squashed, 65534 if IS_CONTROL else 0, write_byte, 0o777),
        ("late-chmod", first, 1002, write_byte, 0o777),
        ("store", first, 1002, store_byte, 0o6777),
        ("squashed-store", squashed, 1002, store_byte, 0o6777),
    ]:
        (second / name).write_text("old")
        os.chown(second / name, 1001, 50)
        (second / name).chmod(0o666 if name == "late-chmod" else 0o6777)
        os.seteuid(uid)
        descriptor = os.open(mount / name, os.O_RDWR)
        os.seteuid(0)
        (second / name).chmod(0o6777)
        os.seteuid(uid)
        edit(descriptor)
        open_mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
        os.close(descriptor)
        os.seteuid(0)
        closed_mode = stat.S_IMODE((second / name).stat().st_mode)
        if {open_mode, closed_mode} != {expected_mode}:
            faults.append(f"{name}: {open_mode=:o}, {closed_mode=:o}")
    return Result(not faults, str(faults))


run_case(check_modes, needs_root=True)
