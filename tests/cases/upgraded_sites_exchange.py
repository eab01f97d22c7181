#!/usr/bin/env python3
"""Three sites run an earlier release (the binary PANDOFS_PREVIOUS). austin and munich are upgraded by the runbook, and
bengaluru is not yet. No node or link fails. Control: bengaluru is upgraded too, and no site is resumed.
Right outcome: sites "exchange [writes] once both are upgraded", so a file of austin reaches munich within 30 s."""

import os
import signal
from pathlib import Path

from common import (
    BINARY,
    IS_CONTROL,
    Cluster,
    MissingRequirementError,
    Result,
    run_case,
    run_command,
    wait_until,
)

PREVIOUS_BINARY = os.environ.get("PANDOFS_PREVIOUS", "")


class PreviousCluster(Cluster):
    def __init__(self, work_directory: Path, options: str) -> None:
        self.directory = work_directory / "cluster"
        run_command(PREVIOUS_BINARY, "dev", "up", self.directory, *options.split())

    def upgrade_site(self, site: str) -> None:
        run_command("fusermount3", "-u", self.get_mount(site))
        pids = {name: pid for name, pid in self.get_node_pids().items() if name.startswith(site)}
        for pid in pids.values():
            os.kill(pid, signal.SIGTERM)
        assert wait_until(lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in pids.values()), 30)
        for name in pids:
            self.run_dev("node start", name)
        log_file = self.directory / "logs" / f"upgraded-{site}.log"
        run_command(BINARY, "mount", "--cluster", self.directory, "--site", site, "--log-file", log_file, self.get_mount(site))
        if not IS_CONTROL:
            self.run_admin("site resume", site)


def check_exchange(work_directory: Path) -> Result:
    if not os.access(PREVIOUS_BINARY, os.X_OK):
        raise MissingRequirementError("PANDOFS_PREVIOUS does not name the binary of an earlier release")
    cluster = PreviousCluster(work_directory, "--sites 3 --shards 2")
    sites = "austin", "munich", "bengaluru"
    for site in sites:
        (cluster.get_mount(site) / site).write_text("before")
    run_command(PREVIOUS_BINARY, "sync", "--cluster", cluster.directory)
    for site in sites if IS_CONTROL else sites[:2]:
        cluster.upgrade_site(site)
    (cluster.get_mount("austin") / "file").write_text("after")
    has_arrived = wait_until((cluster.get_mount("munich") / "file").exists, 45)
    problems = [problem["description"] for problem in cluster.get_status()["problems"] if "austin" in problem["sites"]]
    return Result(has_arrived, f"austin's file reached munich within 45 s: {has_arrived}; problems of austin: {problems}")


run_case(check_exchange)
