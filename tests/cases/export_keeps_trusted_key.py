#!/usr/bin/env python3
"""A machine's directory was exported with a `client-root-trusted` certificate, and is updated by an export of a plain
`client` one. Control: only the second export. Right outcome: the export fails, or a mount from it squashes root."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_export(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    output_directory, mount = work_directory / "export", work_directory / "mount"
    if not IS_CONTROL:
        cluster.run_admin("certificate export", "--to", output_directory, "client-root-trusted")
    export = cluster.run_admin("certificate export", "--to", output_directory, "client", check=False)
    if export.returncode != 0:
        return Result(True, export.stdout)
    mount.mkdir()
    log_file = work_directory / "mount.log"
    run_command(BINARY, "mount", "--cluster", output_directory, "--site", "austin", "--log-file", log_file, mount)
    (mount / "file").touch()
    uid = (mount / "file").stat().st_uid
    return Result(uid != 0, f"root's new file has uid={uid}")


run_case(check_export, needs_root=True)
