#!/usr/bin/env python3
"""`certificate renew` stops after it has replaced the key, which leaves the old certificate. Control: it finishes.
Right outcome: `certificate export` refuses that pair, with which the machine could not start, until it is renewed again."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_export(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    cluster.run_admin("certificate issue", "--role", "client", "host")
    certificate_path = cluster.directory / "certificates" / "host.pem"
    old_certificate = certificate_path.read_bytes()
    cluster.run_admin("certificate renew", "host")
    if not IS_CONTROL:
        certificate_path.write_bytes(old_certificate)
    result = cluster.run_admin("certificate export", "--to", work_directory / "host", "host", check=False)
    cluster.run_admin("certificate renew", "host")
    cluster.run_admin("certificate export", "--to", work_directory / "host", "host")
    return Result((result.returncode == 0) == IS_CONTROL, f"status {result.returncode}: {result.stdout}")


run_case(check_export)
