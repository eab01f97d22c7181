#!/usr/bin/env python3
"""Calls on a file with mode 6777, each followed by `fstat`. Control: tmpfs, where user 65534 stands for squashed root.
Right outcome: a write by squashed root and a `fallocate` within the size clear the set-id bits at once, unless trusted root calls."""

import os
import stat
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

EDITS = {"write": lambda descriptor: os.write(descriptor, b"x"), "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 2)}


def check_modes(work_directory: Path) -> Result:
    squashed = trusted = work_directory / "squashed"
    squashed.mkdir()
    if IS_CONTROL:
        run_command("mount", "-t", "tmpfs", "-o", "nosuid", "tmpfs", squashed)
    else:
        cluster = Cluster(work_directory, "--sites 1 --shards 2")
        trusted = cluster.get_mount("austin")
        run_command(BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--squash-root", "--log-file", "log", squashed)
    faults = []
    for mount, uid, expected_mode in (trusted, 1002, 0o777), (trusted, 0, 0o6777), (squashed, 65534 if IS_CONTROL else 0, 0o777):
        for edit_name, edit in EDITS.items():
            for owner_uid in 0, 1001:
                name = f"{mount.name}-{uid}-{edit_name}-{owner_uid}"
                (trusted / name).write_text("old")
                os.chown(trusted / name, owner_uid, 50)
                (trusted / name).chmod(0o6777)
                os.seteuid(uid)
                descriptor = os.open(mount / name, os.O_RDWR)
                edit(descriptor)
                open_mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
                os.close(descriptor)
                os.seteuid(0)
                closed_mode = stat.S_IMODE((trusted / name).stat().st_mode)
                if {open_mode, closed_mode} != {expected_mode}:
                    faults.append(f"{name}: {open_mode=:o}, {closed_mode=:o}")
    return Result(not faults, str(faults))


run_case(check_modes, needs_root=True)
