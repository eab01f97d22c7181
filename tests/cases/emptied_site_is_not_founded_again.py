#!/usr/bin/env python3
"""austin and bengaluru are created, and exchange a file. bengaluru then goes down, the machines of austin are reinstalled, and munich starts for
the first time, so that nothing which austin reaches knows its history. Control: austin keeps its data directories.
Right outcome: austin serves no calls, `status` says that it is empty, and a second `site create` is refused."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Result, run_case, run_command

SITES = ["austin", "munich", "bengaluru"]


def check_emptied_site(work_directory: Path) -> Result:
    authority, text = work_directory / "authority", "format_version = 1\ndata_shard_count = 1\n"
    for site_index, site in enumerate(SITES):
        text += f'[[sites]]\nname = "{site}"\n'
        for index in range(3):
            port = 7100 + 10 * site_index + index
            text += f'[[sites.nodes]]\nname = "{site}-{index}"\n'
            text += f'address = "127.0.0.1:{port}"\ndata_address = "127.0.0.1:{port + 100}"\n'
    (work_directory / "cluster.toml").write_text(text)

    def run_admin(command, *arguments, **options):
        return run_command(BINARY, *command.split(), "--cluster", authority, *arguments, **options)

    def start_nodes(site):
        processes = []
        for node in (f"{site}-{index}" for index in range(3)):
            run_admin("certificate export", "--to", work_directory / node, f"node-{node}")
            command = [BINARY, "server", "--cluster", work_directory / node, "--node", node]
            processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        return processes

    def mount_site(site, name):
        (work_directory / name).mkdir()
        options = "--site", site, "--log-file", work_directory / "log"
        return run_admin("mount", *options, work_directory / name, check=False).returncode == 0

    run_admin("init", work_directory / "cluster.toml")
    early_attempt = run_admin("site create", "austin", "--timeout", 1, check=False)
    assert "no answer from austin-0, austin-1, austin-2" in early_attempt.stdout, early_attempt.stdout
    processes = start_nodes("austin") + start_nodes("bengaluru")
    run_admin("site create", "austin", "bengaluru")
    assert mount_site("austin", "first")
    (work_directory / "first/file").write_text("first")
    run_command(BINARY, "sync", work_directory / "first/file", "--to", "bengaluru")
    run_command("fusermount3", "-u", work_directory / "first")
    for process in processes:
        process.kill()
        process.wait()
    for index in range(0 if IS_CONTROL else 3):
        shutil.rmtree(work_directory / f"austin-{index}")
    start_nodes("austin")
    start_nodes("munich")
    run_admin("site create", "munich")
    second_attempt = run_admin("site create", "austin", check=False)
    is_refused = second_attempt.returncode == 1 and "created before" in second_attempt.stdout
    time.sleep(3)
    is_mounted = mount_site("austin", "second")
    status = json.loads(subprocess.check_output([BINARY, "status", "--cluster", authority, "--json"]))
    is_reported = any(problem["sites"] == ["austin"] and "empty" in problem["description"] for problem in status["problems"])
    return Result(is_refused and is_mounted == IS_CONTROL and is_reported != IS_CONTROL, f"{is_refused=}, {is_mounted=}, {is_reported=}")


run_case(check_emptied_site)
