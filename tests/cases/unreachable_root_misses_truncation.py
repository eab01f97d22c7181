#!/usr/bin/env python3
"""`SEEK_END` follows another mount's truncation although the first path of the mount no longer leads to its root.

In the variant `subdirectory`, only a bind mount of a subdirectory remains. In `covered`, a bind mount of the root
remains, and a tmpfs covers the first path. In `detached`, the mount is lazily unmounted while the file is open.
The control leaves the first path in place.
"""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

EXPECTED_CONTENT = b"first\nsecond\n"
VARIANTS = ["subdirectory", "covered", "detached"]


def run_variant(work_directory: Path, mount_point: Path, other_mount_point: Path, variant: str) -> Result:
    truncator_path, bind_directory = other_mount_point / variant / "log", work_directory / variant
    truncator_path.parent.mkdir()
    truncator_path.write_bytes(b"x" * 10_000)
    bind_directory.mkdir()
    if variant == "subdirectory":
        run_command("mount", "--bind", "--make-private", mount_point / variant, bind_directory)
        appender_path, command = bind_directory / "log", "umount"
    elif variant == "covered":
        run_command("mount", "--bind", "--make-private", mount_point, bind_directory)
        appender_path, command = bind_directory / variant / "log", "mount -t tmpfs tmpfs"
    else:
        appender_path, command = mount_point / variant / "log", "umount --lazy"
    descriptor = os.open(appender_path, os.O_WRONLY)
    if not IS_CONTROL:
        run_command(*command.split(), mount_point)
    with truncator_path.open("ab") as file:
        file.truncate(0)
        file.write(b"first\n")
    os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"second\n")
    os.close(descriptor)
    content = truncator_path.read_bytes()
    return Result(content == EXPECTED_CONTENT, f"{variant}: {len(content)} bytes with {content.count(0)} zeros")


def check_appends(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --mounts {len(VARIANTS) + 1}")
    results = [
        run_variant(work_directory, cluster.get_mount("austin", index), cluster.get_mount("austin"), variant)
        for index, variant in enumerate(VARIANTS, start=1)
    ]
    return Result(all(result.is_passed for result in results), "; ".join(result.summary for result in results))


run_case(check_appends, needs_root=True)
