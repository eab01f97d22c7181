#!/usr/bin/env python3
"""`init` gets a cluster file with three `added_nodes`, as a copy of a grown cluster's file has. All six nodes start.
Control: two added nodes. Right outcome: `init` refuses the file, or the site can be mounted."""

import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Result, run_case, run_command


def check_initialization(work_directory: Path) -> Result:
    nodes, authority = [f"austin-{index}" for index in range(5 if IS_CONTROL else 6)], work_directory / "authority"
    text = 'format_version = 1\ndata_shard_count = 2\n[[sites]]\nname = "austin"\n'
    for index, node in enumerate(nodes):
        text += f'[[{"sites.nodes" if index < 3 else "added_nodes.austin"}]]\nname = "{node}"\n'
        text += f'address = "127.0.0.1:{7100 + index}"\ndata_address = "127.0.0.1:{7200 + index}"\n'
    (work_directory / "cluster.toml").write_text(text)
    process = run_command(BINARY, "init", "--cluster", authority, work_directory / "cluster.toml", check=False)
    if process.returncode:
        return Result(True, process.stdout)
    for node in nodes:
        subprocess.Popen([BINARY, "server", "--cluster", authority, "--node", node], stderr=subprocess.DEVNULL)
    run_command(BINARY, "site", "create", "--cluster", authority, "austin")
    mount = work_directory / "mount"
    mount.mkdir()
    process = run_command(BINARY, "mount", "--cluster", authority, "--site", "austin", "--log-file", work_directory / "log", mount, check=False)
    status = run_command(BINARY, "status", "--cluster", authority, check=False).stdout.splitlines()[0]
    return Result(process.returncode == 0, f"mount: status={process.returncode}; {status}")


run_case(check_initialization)
