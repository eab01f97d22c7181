#!/usr/bin/env python3
"""The devices of two nodes temporarily fail reads of tables. The third node is intact throughout. All are killed while the two receive its snapshots,
and restarted with healthy devices. Control: they are killed after the site is healthy. Right outcome: the site recovers without an operator."""

import os
import signal
import time
from pathlib import Path

import common
from common import IS_CONTROL, Result, run_case, run_command, wait_until
from manual_cluster import ManualCluster


def check_recovery(work_directory: Path) -> Result:
    library, setting = work_directory / "read-faults.so", work_directory / "fail_reads"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(common.__file__).with_name("read-faults.c"), "-ldl")
    cluster = ManualCluster(work_directory, ["austin"], settings="data_shard_count = 2\n[tuning]\nwrite_buffer_mib = 1")
    mount, data_directory, nodes = cluster.get_mount("austin"), cluster.directory / "data", cluster.node_names["austin"][:2]
    for index in range(1500):
        (mount / str(index)).write_bytes(b"%04d" % index * 750)
    cluster.unmount_sites("austin")
    time.sleep(3)
    assert wait_until(lambda: all(any((data_directory / node).glob("metadata/*.run")) for node in nodes), 60)
    cluster.stop_nodes(nodes, signal.SIGKILL)
    for path in data_directory.glob("austin-[01]/metadata/*.run"):
        with open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    setting.write_text(".run")
    os.environ.update(LD_PRELOAD=str(library), FAULT_DIRECTORY=str(work_directory))
    for node in nodes:
        cluster.start_node(node)
    del os.environ["LD_PRELOAD"]

    def have_logged(text: str) -> bool:
        return all(text in (work_directory / "logs" / f"{node}.log").read_text() for node in nodes)

    assert wait_until(lambda: have_logged("rebuilt from its peers"), 30)
    setting.unlink()
    if IS_CONTROL:
        assert cluster.wait_until_healthy()
    deadline = time.monotonic() + 30
    while not IS_CONTROL and set(nodes) & set(cluster.processes) and time.monotonic() < deadline:
        for node in nodes:
            if node in cluster.processes and "receiving a snapshot" in (work_directory / "logs" / f"{node}.log").read_text():
                time.sleep(0.03)
                cluster.stop_nodes([node], signal.SIGKILL)
        time.sleep(0.002)
    cluster.stop_sites("austin", signal_number=signal.SIGKILL)
    cluster.start_sites("austin")
    if cluster.wait_until_healthy(30):
        return Result(True, "the site is healthy")
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    cluster.stop_nodes(nodes[:1])
    output = cluster.run_admin("node accept-loss", nodes[0], check=False).stdout
    cluster.start_node(nodes[0])
    is_healthy = cluster.wait_until_healthy(40)
    cluster.mount_site("austin")
    return Result(False, f"{problems[:2]}; accept-loss: {output}; {is_healthy=}; file_count={len(os.listdir(mount))}")


run_case(check_recovery, commands=["gcc"], needs_root=True)
