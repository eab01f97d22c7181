#!/usr/bin/env python3
"""The first start of each node of austin fails, because its data port is in use. Then austin and munich start, and bengaluru
never does. Control: no start fails. Right outcome: austin is still new, so its file reaches munich."""

import socket
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Result, run_case, run_command, wait_until

SITES = ["austin", "munich", "bengaluru"]


def check_first_start(work_directory: Path) -> Result:
    authority, text = work_directory / "authority", "format_version = 1\ndata_shard_count = 1\n"
    for site_index, site in enumerate(SITES):
        text += f'[[sites]]\nname = "{site}"\n'
        for index in range(3):
            port = 7100 + 10 * site_index + index
            text += f'[[sites.nodes]]\nname = "{site}-{index}"\n'
            text += f'address = "127.0.0.1:{port}"\ndata_address = "127.0.0.1:{port + 100}"\n'
    (work_directory / "cluster.toml").write_text(text)
    run_command(BINARY, "init", "--cluster", authority, work_directory / "cluster.toml")
    for index in range(0 if IS_CONTROL else 3):
        with socket.create_server(("127.0.0.1", 7200 + index)):
            process = run_command(BINARY, "server", "--cluster", authority, "--node", f"austin-{index}", check=False)
            assert "in use" in process.stdout, process.stdout
    for site in SITES[:2]:
        for index in range(3):
            subprocess.Popen([BINARY, "server", "--cluster", authority, "--node", f"{site}-{index}"], stderr=subprocess.DEVNULL)
        run_command(BINARY, "site", "create", "--cluster", authority, site)
        (work_directory / site).mkdir()
        run_command(BINARY, "mount", "--cluster", authority, "--site", site, "--log-file", work_directory / "log", work_directory / site)
    (work_directory / "austin" / "file").write_text("saved")
    has_arrived = wait_until((work_directory / "munich" / "file").exists, 60)
    return Result(has_arrived, f"{has_arrived=}")


run_case(check_first_start)
