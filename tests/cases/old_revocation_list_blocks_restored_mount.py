#!/usr/bin/env python3
"""A client's directory was exported after some certificate had been revoked. The whole cluster is restored by the runbook, whose last step
issues a new certificate and copies its export over that directory. Control: no certificate was revoked. Right outcome: the client mounts."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Result, run_case, run_command
from manual_cluster import ManualCluster


def check_mount(work_directory: Path) -> Result:
    cluster, client_directory = ManualCluster(work_directory, ["austin"]), work_directory / "client"

    def install_certificate() -> None:
        export_directory = cluster.directory.with_name(f"{cluster.directory.name}-export")
        cluster.run_admin("certificate issue", "--role", "client", "build-7")
        cluster.run_admin("certificate export", "--to", export_directory, "build-7")
        run_command("cp", "-rpT", export_directory, client_directory)

    if not IS_CONTROL:
        cluster.run_admin("certificate revoke", "client")
    install_certificate()
    cluster.unmount_sites("austin")
    cluster.stop_sites("austin")

    old_directory, new_directory = cluster.directory, work_directory / "new-authority"
    cluster.run_admin("restore cluster", "--to", new_directory)
    cluster.directory = new_directory
    run_command("cp", "-a", old_directory / "data", new_directory / "data")
    cluster.run_admin("restore node", *cluster.node_names["austin"])
    cluster.start_sites("austin")
    cluster.wait_until_healthy()
    install_certificate()
    options = ["--cluster", client_directory, "--site", "austin", "--log-file", work_directory / "mount.log"]
    mount = run_command(BINARY, "mount", *options, cluster.get_mount("austin"), check=False)
    return Result(mount.returncode == 0, f"`mount` exited with status {mount.returncode}: {mount.stdout}")


run_case(check_mount, needs_root=True)
