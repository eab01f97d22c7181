#!/usr/bin/env python3
"""A fileset is handed over, which writes rows of version 5. `fsck` of PANDOFS_PREVIOUS, which is 0.4.0, then runs.
Right outcome: it is refused and reports no corrupt row, a node's log names both versions, and the present `fsck` passes."""

import os
from pathlib import Path

from common import BINARY, Cluster, MissingRequirementError, Result, run_case, run_command

PREVIOUS_BINARY = os.environ.get("PANDOFS_PREVIOUS", "")


def check_refusal(work_directory: Path) -> Result:
    if not os.access(PREVIOUS_BINARY, os.X_OK) or "0.4.0" not in run_command(PREVIOUS_BINARY, "--version").stdout:
        raise MissingRequirementError("PANDOFS_PREVIOUS does not name the binary of 0.4.0")
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 10")
    fileset = cluster.get_mount("austin") / "fileset"
    run_command(BINARY, "fileset", "create", fileset)
    run_command(BINARY, "fileset", "set", fileset, "--writer", "munich")
    cluster.sync_sites()
    cluster.run_admin("fsck")
    output = run_command(PREVIOUS_BINARY, "fsck", "--cluster", cluster.directory, check=False).stdout
    is_logged = any("protocol version 4; expected 5" in log.read_text() for log in (cluster.directory / "logs").iterdir())
    return Result(is_logged and "not checked" in output and "cannot decode" not in output, f"{is_logged=} {output}")


run_case(check_refusal)
