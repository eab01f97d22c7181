#!/usr/bin/env python3
"""The devices of all three nodes fail the reads of the files of tables, but not those of the manifest. No stored byte changes. The nodes are
killed and started twice meanwhile, and once more after the devices have recovered. Control: no read fails.
Right outcome: `status` never calls the nodes empty, and every saved file is readable in the end."""

import os
import signal
from pathlib import Path

from common import IS_CONTROL, MissingRequirementError, Result, run_case, run_command, wait_until
from manual_cluster import ManualCluster
from temporary_read_errors_erase_site import evict_page_cache

FILE_COUNT = 1000


def check_recovery(work_directory: Path) -> Result:
    if run_command("stat", "--file-system", "--format=%T", work_directory).stdout.strip() == "tmpfs":
        raise MissingRequirementError("TMPDIR is on tmpfs, whose pages cannot be evicted")
    library, setting, expected = work_directory / "read-faults.so", work_directory / "fail_reads", work_directory / "expected"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("read-faults.c"), "-ldl")
    os.environ.update(LD_PRELOAD=str(library), FAULT_DIRECTORY=str(work_directory))
    cluster = ManualCluster(work_directory, ["austin"], settings="data_shard_count = 2\n[tuning]\nwrite_buffer_mib = 1")
    tree, data_directory, nodes = cluster.get_mount("austin") / "tree", cluster.directory / "data", cluster.node_names["austin"]
    for index in range(FILE_COUNT):
        (expected / str(index % 10)).mkdir(parents=True, exist_ok=True)
        (expected / str(index % 10) / str(index)).write_bytes(os.urandom(3000))
    run_command("cp", "-r", expected, tree, timeout=100)
    cluster.unmount_sites("austin")
    assert wait_until(lambda: all(any((data_directory / node).glob("metadata/*.run")) for node in nodes), 60), "a node has no checkpoint"

    def count_damage_reports(node: str) -> int:
        return (work_directory / "logs" / f"{node}.log").read_text().count("so this replica is rebuilt from its peers")

    def list_problems() -> list[str]:
        return [problem["description"] for problem in cluster.get_status()["problems"]]

    problems = []
    for _ in range(1 if IS_CONTROL else 2):
        cluster.stop_sites("austin", signal_number=signal.SIGKILL)
        evict_page_cache(data_directory)
        setting.write_text("" if IS_CONTROL else ".run")
        counts = {node: count_damage_reports(node) for node in ([] if IS_CONTROL else nodes)}
        cluster.start_sites("austin")
        assert wait_until(lambda counts=counts: all(count_damage_reports(node) > count for node, count in counts.items()), 60), "no read has failed"  # type: ignore[misc]
        assert wait_until(lambda: not any("no answer" in problem for problem in list_problems()), 60), "a node does not answer"
        problems += list_problems()
    cluster.stop_sites("austin", signal_number=signal.SIGKILL)
    setting.unlink()
    cluster.start_sites("austin")
    if not cluster.wait_until_healthy() or any("empty" in problem for problem in problems):
        return Result(False, f"during the fault: {problems}; after it: {list_problems()}")
    cluster.mount_site("austin")
    difference = run_command("diff", "-r", expected, tree, timeout=100, check=False)
    check = cluster.run_admin("fsck", check=False)
    return Result(difference.returncode == 0 and check.returncode == 0, f"diff: {difference.stdout[:200]}; fsck: {check.stdout[:200]}")


run_case(check_recovery, commands=["gcc", "diff"], needs_root=True)
