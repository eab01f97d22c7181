#!/usr/bin/env python3
"""haifa is added to the administrator's cluster file, and is abandoned before any node has that file. munich is retired
in the same command. Control: haifa is not added, and only munich is retired.
Right outcome: the command succeeds, or it names the old cluster file as the cause and has changed nothing."""

import shutil
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, reserve_address, run_case, run_command


def check_retirement(work_directory: Path) -> Result:
    cluster, directory = Cluster(work_directory, "--sites 2 --shards 2"), work_directory / "administrator"
    shutil.copytree(cluster.directory / "certificates", directory / "certificates")
    shutil.copy(cluster.directory / "cluster.toml", directory)
    if not IS_CONTROL:
        nodes = (f'{{ name = "haifa-{index}", address = "{reserve_address()}", data_address = "{reserve_address()}" }}' for index in range(3))
        (work_directory / "haifa.toml").write_text(f'name = "haifa"\nnodes = [{", ".join(nodes)}]\n')
        run_command(BINARY, "site", "add", "--cluster", directory, work_directory / "haifa.toml")
    cluster.sync_sites()

    sites = ["munich"] if IS_CONTROL else ["munich", "haifa"]
    process = run_command(BINARY, "site", "retire", "--cluster", directory, *sites, "--timeout", 20, timeout=90, check=False)
    write = run_command("touch", cluster.get_mount("munich") / "file", check=False)
    is_refused = "cluster file" in process.stdout.splitlines()[-1] and write.returncode == 0 and cluster.sync_sites(30, check=False)
    return Result(process.returncode == 0 or is_refused, f"status={process.returncode} {process.stdout[-300:]}")


run_case(check_retirement)
