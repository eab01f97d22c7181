#!/usr/bin/env python3
"""The disks for chunks are full. A script with `set -e` appends its output to `log`, and then `done` to `status`, which needs no chunk. Another
mount appends a short line to `log`. The disks get space again. Control: the other mount does not append.
Right outcome: the script fails, or whoever sees `done` also finds the output in `log` or in a conflict copy."""

from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk

SCRIPT = f"printf '%0{EDIT_BYTES}d' 0 >> log; echo done >> status"


def check_marker(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "log").write_text("old\n")
    (mount / "status").write_text("running\n")
    fill_chunk_disk(cluster)
    exit_status = run_command("bash", "-ec", SCRIPT, cwd=mount, check=False, start_new_session=True).returncode
    if not IS_CONTROL:
        run_command("bash", "-c", "echo other >> log", cwd=other_mount, check=False, start_new_session=True)
    (work_directory / "disk" / "filler").unlink()
    has_marker = wait_until(lambda: "done" in (other_mount / "status").read_text(), 30)
    has_output = any(b"0" * EDIT_BYTES in path.read_bytes() for path in other_mount.glob("log*"))
    return Result(exit_status != 0 or has_output or not has_marker, f"{exit_status=}, {has_marker=}, {has_output=}")


run_case(check_marker, commands=["bash"], needs_root=True)
