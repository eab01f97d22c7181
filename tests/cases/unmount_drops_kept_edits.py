#!/usr/bin/env python3
"""The disks for chunks are full. A shell redirects its output to a file, and exits with status 0. An operator unmounts, frees space, and
unmounts again if that has failed. Control: the disks have space.
Right outcome: an unmount succeeds, and another mount has the output."""

from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk


def check_output(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))

    def try_unmount() -> bool:
        return run_command("umount", mount, check=False).returncode == 0

    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    run_command("sh", "-c", f"printf '%0{EDIT_BYTES}d' 0 > output", cwd=mount)
    is_refused = not try_unmount()
    if not is_refused:
        # The mount's process makes a last attempt to save the output.
        wait_until(lambda: (other_mount / "output").stat().st_size > 0, 5)
    (work_directory / "disk" / "filler").unlink(missing_ok=True)
    is_unmounted = not is_refused or wait_until(try_unmount, 30)
    size = (other_mount / "output").stat().st_size
    return Result(is_unmounted and size == EDIT_BYTES, f"{is_refused=}, {is_unmounted=}, {size=}")


run_case(check_output, commands=["umount"], needs_root=True)
