#!/usr/bin/env python3
"""A user interrupts `tag create` with SIGINT, while its mount keeps running.
Right outcome: within 20 s neither a partial tree nor the temporary snapshot is left. The tag may be complete."""

import os
import signal
import subprocess
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command, wait_until


def check_interruption(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    source = mount / "0"
    (source / "a").mkdir(parents=True)
    for depth in range(1, 12):
        parent = mount / str(depth)
        parent.mkdir()
        run_command(BINARY, "clone", source, parent / "a")
        source.rename(parent / "b")
        source = parent

    def list_temporary_names() -> list[str]:
        tags = os.listdir(mount / ".tags") if (mount / ".tags").exists() else []
        return [name for name in tags if name.startswith(".incomplete-")] + os.listdir(mount / ".snapshot")

    with subprocess.Popen([BINARY, "tag", "create", "first", source]) as process:
        assert wait_until(lambda: len(list_temporary_names()) == 2, 30)
        process.send_signal(signal.SIGINT)
    is_clean = wait_until(lambda: not list_temporary_names(), 20)
    return Result(is_clean, f"{list_temporary_names()=}")


run_case(check_interruption)
