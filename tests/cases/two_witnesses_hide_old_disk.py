#!/usr/bin/env python3
"""austin-1 is paused, and resumes just while austin-2 ends after SIGTERM. A firewall then isolates austin-1. austin-2 restarts,
and a file is saved on austin-0 and austin-2. Both crash, and austin-0 is restored from a copy made before that save. The
firewall opens, and austin-2 starts later with its disk intact. Control: austin-1 resumes only after austin-2 has ended.
Right outcome: the saved bytes survive. Until austin-2 returns, calls may fail, but never return the old bytes."""

import ctypes
import os
import shutil
import signal
import time
import tomllib
from pathlib import Path

from common import (
    BINARY,
    IS_CONTROL,
    Cluster,
    MissingRequirementError,
    Result,
    find_processes,
    run_case,
    run_command,
    wait_until,
)

CLONE_NEWNET = 0x40000000
ISOLATED_NODE = "austin-1"
ISOLATED_GID = 4001
ATTEMPT_COUNT = 4


def enter_network_namespace() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise MissingRequirementError("cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    run_command("nft", "add table ip faults; add chain ip faults output { type filter hook output priority 0; }")


def isolate_node(cluster: Cluster, verdict: str) -> None:
    """Applies the nft `verdict` to the packets of each connection to or from ISOLATED_NODE."""
    for node in tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"]:
        ports = ", ".join(node[key].rpartition(":")[2] for key in ("address", "data_address"))
        source = "" if node["name"] == ISOLATED_NODE else f"meta skgid {ISOLATED_GID}"
        run_command("nft", f"add rule ip faults output {source} tcp dport {{ {ports} }} {verdict}")


def read_content(path: Path) -> str | None:
    process = run_command("cat", path, timeout=35, check=False)
    return process.stdout if process.returncode == 0 else None


def try_rollback(work_directory: Path) -> Result | None:
    """Returns None if austin-1 has resumed too early."""
    enter_network_namespace()
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    data_directory, backup = cluster.directory / "data" / "austin-0", work_directory / "backup"
    written_path, read_path = (cluster.get_mount("austin", index) / "file" for index in (0, 1))
    cluster.run_dev("node kill", ISOLATED_NODE)
    run_command(BINARY, "dev", "node", "start", cluster.directory, ISOLATED_NODE, group=ISOLATED_GID)
    cluster.run_admin("node ok-to-stop", "austin-2")
    written_path.write_text("old")
    time.sleep(2)
    pids = cluster.get_node_pids()
    os.kill(pids["austin-1"], signal.SIGSTOP)
    time.sleep(2)
    os.kill(pids["austin-2"], signal.SIGTERM)
    # The announcement of the stop starts with this line, and lasts 300 ms. The witness is chosen after 100 ms.
    assert wait_until(lambda: "stopping a" in (cluster.directory / "logs" / "austin-2.log").read_text(), 10)
    if not IS_CONTROL:
        time.sleep(0.11)
        os.kill(pids["austin-1"], signal.SIGCONT)
    assert wait_until(lambda: pids["austin-2"] not in find_processes(cluster.directory), 10)
    os.kill(pids["austin-1"], signal.SIGCONT)
    cluster.run_dev("node kill", "austin-2")
    time.sleep(1)
    isolate_node(cluster, "reject with tcp reset")
    time.sleep(1)
    cluster.run_dev("node start", "austin-2")
    time.sleep(3)
    cluster.stop_node("austin-0")
    run_command("cp", "-a", data_directory, backup)
    cluster.run_dev("node start", "austin-0")
    time.sleep(3)
    try:
        written_path.write_text("new")
    except OSError as error:
        # If austin-2 has heard both peers before its choice, its restart rightly waits for the isolated one.
        awaited_nodes = cluster.get_status()["sites"][0]["awaited_nodes"]
        if awaited_nodes == [ISOLATED_NODE] and not IS_CONTROL:
            cluster.run_dev("down")
            return None
        return Result(False, f"the save was refused: {error}; {awaited_nodes=}")
    cluster.kill_nodes(["austin-0", "austin-2"])
    time.sleep(1)
    shutil.rmtree(data_directory)
    backup.rename(data_directory)
    run_command("nft", "flush chain ip faults output")
    cluster.run_dev("node start", "austin-0")
    time.sleep(3)
    early_content = read_content(read_path)
    cluster.run_dev("node start", "austin-2")
    wait_until(lambda: cluster.get_status()["verdict"] == "healthy", 15)
    final_content = read_content(read_path)
    return Result(
        early_content in (None, "new") and final_content == "new",
        f"expected 'new'; read {early_content!r} with two nodes and {final_content!r} with three",
    )


def check_rollback(work_directory: Path) -> Result:
    results = (try_rollback(work_directory / str(attempt)) for attempt in range(ATTEMPT_COUNT))
    return next(filter(None, results), Result(False, f"the save was refused in all {ATTEMPT_COUNT} attempts"))


run_case(check_rollback, commands=["ip", "nft"], needs_root=True)
