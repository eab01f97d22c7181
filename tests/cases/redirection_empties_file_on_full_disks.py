#!/usr/bin/env python3
"""The metadata disks of a site are below their reserve. A script runs `echo new > config`. Control: the disks have space.
Right outcome: the command fails, or the file has its old or its new content."""

import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, reduce_free_space, run_case, run_command, wait_until

AVAILABLE_BYTES = 5 * MIB


def check_redirection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    limit_disks(cluster, "austin")
    mount = cluster.get_mount("austin")
    (mount / "config").write_text("old\n")
    cluster.sync_sites()
    if not IS_CONTROL:
        for directory in (cluster.directory / "data").glob("austin-*"):
            reduce_free_space(directory, AVAILABLE_BYTES)
        if not wait_until(lambda: "metadata disk full" in cluster.run_admin("status", check=False).stdout, 20):
            raise RuntimeError("`status` does not report a full disk")
        # Exceeds the interval at which the other nodes query their disks.
        time.sleep(3)

    shell = run_command("bash", "-c", "echo new > config", cwd=mount, check=False)
    cluster.sync_sites()
    contents = [(cluster.get_mount(site) / "config").read_text() for site in ["austin", "munich"]]
    return Result(shell.returncode != 0 or all(contents), f"status {shell.returncode}; output {shell.stdout!r}; {contents=}")


run_case(check_redirection, commands=["mount", "fallocate", "bash"], needs_root=True)
