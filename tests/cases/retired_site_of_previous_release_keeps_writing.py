#!/usr/bin/env python3
"""A cluster runs PANDOFS_PREVIOUS. munich is cut off and retired, and austin is upgraded, which opens its protocol gate. Then the link returns.
Right outcome: munich stops when it reaches austin, so its writes give EROFS. Control: all nodes run the present release."""

import errno
import time
from pathlib import Path

import previous_release
from common import BINARY, Result, run_case, run_command, wait_until


def check_retired_site(work_directory: Path) -> Result:
    with previous_release.run_previous_release(work_directory, "--sites 2 --shards 2") as cluster:
        cluster.sync_sites()
        cluster.run_dev("partition", "munich")
        for node in "austin-0", "austin-1", "austin-2":
            cluster.run_admin("node ok-to-stop", node)
            cluster.run_dev("node kill", node)
            run_command(BINARY, "dev", "node", "start", cluster.directory, node)
        cluster.run_admin("site retire", "munich")
        is_gate_open = wait_until(lambda: len(list(cluster.directory.glob("data/*/protocol-*"))) >= 3, 30)
        cluster.run_dev("heal")
        for index in range(40):
            time.sleep(1)
            try:
                (cluster.get_mount("munich") / f"file-{index}").write_text("content")
            except OSError as error:
                return Result(error.errno == errno.EROFS, f"{is_gate_open=}; write {index} gave {error.strerror}")
        return Result(False, f"{is_gate_open=}; the retired site has saved 40 files in the 40 s after the link returned")


run_case(check_retired_site)
