#!/usr/bin/env python3
"""One of three nodes is cut off from the other two, while the mounts still reach all three. A job on one mount appends to 24 logs and
saves them every 0.5 s. On a second mount, a process appends to the same logs, and `mkdir` is then run.
Control: the node is also killed.
Right outcome: the `mkdir` succeeds within 20 s, because the mounts reach a quorum."""

import contextlib
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

from common import (
    BINARY,
    IS_CONTROL,
    PROCESS_CONTEXT,
    Cluster,
    MissingRequirementError,
    Result,
    run_case,
    run_command,
    wait_until,
)

CLONE_NEWNET = 0x40000000
LOG_COUNT = 24
MAX_CALL_SECONDS = 20
CUT_NODE = "austin-2"
CUT_NODE_GID = 4242


def list_listening_ports(pid: int) -> list[int]:
    sockets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            sockets.add(os.readlink(path))
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return [int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets]


def cut_node_from_peers(cluster: Cluster) -> None:
    """The firewall tells the connections of the nodes from those of the mounts by the gid of their processes."""
    for node in cluster.get_node_pids():
        cluster.run_dev("node kill", node)
        run_command(BINARY, "dev", "node", "start", cluster.directory, node, group=CUT_NODE_GID + (node != CUT_NODE))
        cluster.run_dev("up")
    run_command("nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }")
    run_command("nft", f"add rule inet cut output meta skgid {CUT_NODE_GID} tcp sport != {{ {format_ports(cluster)} }} drop")
    run_command("nft", f"add rule inet cut output meta skgid {CUT_NODE_GID + 1} tcp dport {{ {format_ports(cluster)} }} drop")


def format_ports(cluster: Cluster) -> str:
    return ",".join(map(str, list_listening_ports(cluster.get_node_pids()[CUT_NODE])))


def open_logs(mount: Path) -> list[int]:
    return [os.open(mount / f"log{index}", os.O_WRONLY | os.O_APPEND) for index in range(LOG_COUNT)]


def run_job(mount: Path, is_running: Event) -> None:
    descriptors = open_logs(mount)
    while True:
        for descriptor in descriptors:
            os.write(descriptor, os.urandom(5000))
        for descriptor in descriptors:
            os.fsync(descriptor)
        is_running.set()
        time.sleep(0.5)


def check_appends(work_directory: Path) -> Result:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise MissingRequirementError("cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    for index in range(LOG_COUNT):
        (cluster.get_mount("austin") / f"log{index}").write_bytes(os.urandom(10000))
    cut_node_from_peers(cluster)
    if IS_CONTROL:
        cluster.kill_nodes([CUT_NODE])
    time.sleep(5)
    is_running = PROCESS_CONTEXT.Event()
    PROCESS_CONTEXT.Process(target=run_job, args=(cluster.get_mount("austin"), is_running), daemon=True).start()
    if not is_running.wait(60):
        raise RuntimeError("the job has not saved its logs within 60 s")
    descriptors = open_logs(cluster.get_mount("austin", 1))
    time.sleep(1)
    for descriptor in descriptors:
        os.write(descriptor, b"line\n")
    call = ThreadPoolExecutor().submit((cluster.get_mount("austin", 1) / "new").mkdir)
    if not wait_until(call.done, MAX_CALL_SECONDS):
        return Result(False, f"mkdir has not returned within {MAX_CALL_SECONDS} s")
    return Result(call.exception() is None, f"mkdir has returned; error={call.exception()}")


run_case(check_appends, commands=["nft", "ip"], needs_root=True)
