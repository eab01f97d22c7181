#!/usr/bin/env python3
"""The disks for chunks are full. On each of two mounts, a shell redirects its output to a file, and exits with status 0. One mount gets
SIGTERM, and the other is unmounted lazily. Space is then freed. Control: the disks have space.
Right outcome: a third mount has both outputs, and the processes of the two mounts exit."""

import os
import signal
from pathlib import Path

from common import IS_CONTROL, Result, find_processes, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk

# A mount that does not wait for its edits has exited by then.
LAST_ATTEMPT_SECONDS = 5


def check_outputs(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 3")
    *mounts, other_mount = (cluster.get_mount("austin", index) for index in range(3))

    def list_pids(mount: Path) -> list[int]:
        return [pid for pid, arguments in find_processes(cluster.directory).items() if str(mount) in arguments]

    def have_mounts_exited() -> bool:
        return not any(map(list_pids, mounts))

    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    for mount in mounts:
        run_command("sh", "-c", f"printf '%0{EDIT_BYTES}d' 0 > {mount.name}", cwd=mount)
    for pid in list_pids(mounts[0]):
        os.kill(pid, signal.SIGTERM)
    run_command("umount", "--lazy", mounts[1])
    wait_until(have_mounts_exited, LAST_ATTEMPT_SECONDS)
    (work_directory / "disk" / "filler").unlink(missing_ok=True)
    have_exited = wait_until(have_mounts_exited, 60)
    sizes = [(other_mount / mount.name).stat().st_size for mount in mounts]
    return Result(have_exited and sizes == [EDIT_BYTES] * 2, f"{have_exited=}, {sizes=}")


run_case(check_outputs, commands=["umount"], needs_root=True)
