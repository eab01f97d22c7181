#!/usr/bin/env python3
"""The disks for chunks are full. A shell redirects its own output to `result.new`, and then tries twice to rename that over `result`. Another session
creates a directory. The disks get space again, and the rename is repeated. Control: the disks are not full.
Right outcome: `result` is never empty, the other session is not disturbed, and `result` has the output in the end."""

from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk

SCRIPT = f"printf '%0{EDIT_BYTES}d' 0 > result.new; mv result.new result || mv result.new result"


def check_result(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "result").write_bytes(b"old")
    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    run_command("sh", "-c", SCRIPT, cwd=mount, check=False)
    sizes = [(other_mount / "result").stat().st_size]
    run_command("mkdir", mount / "unrelated", start_new_session=True)
    (work_directory / "disk" / "filler").unlink(missing_ok=True)
    if (mount / "result.new").exists():
        wait_until(lambda: run_command("mv", "result.new", "result", cwd=mount, check=False).returncode == 0, 60)
    sizes.append((other_mount / "result").stat().st_size)
    return Result(sizes[0] in (len(b"old"), EDIT_BYTES) and sizes[1] == EDIT_BYTES, f"{sizes=}")


run_case(check_result, needs_root=True)
