#!/usr/bin/env python3
"""The devices of all three nodes fail reads that miss the page cache for 8 s, as a shared array can, while a user reads files. Writes
succeed, and no stored byte changes. Each node that has exited is then started again. Control: only the device of austin-0 fails.
Right outcome: every saved file is readable within 30 s."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command, wait_until
from manual_cluster import ManualCluster

FAULT_SECONDS = 8
FILE_COUNT = 1000


def evict_page_cache(directory: Path) -> None:
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_recovery(work_directory: Path) -> Result:
    library, setting, expected = work_directory / "read-faults.so", work_directory / "fail_reads", work_directory / "expected"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("read-faults.c"), "-ldl")
    os.environ.update(LD_PRELOAD=str(library), FAULT_DIRECTORY=str(work_directory))
    cluster = ManualCluster(work_directory, ["austin"], settings="data_shard_count = 2\n[tuning]\nwrite_buffer_mib = 1")
    tree, data_directory = cluster.get_mount("austin") / "tree", cluster.directory / "data"
    for index in range(FILE_COUNT):
        (expected / str(index % 10)).mkdir(parents=True, exist_ok=True)
        (expected / str(index % 10) / str(index)).write_bytes(os.urandom(3000))
    run_command("cp", "-r", expected, tree, timeout=100)
    # The restart and the eviction stand in for tables that are larger than memory.
    cluster.stop_sites("austin")
    cluster.start_sites("austin")
    cluster.wait_until_healthy()
    evict_page_cache(data_directory)

    setting.write_text(str(data_directory / "austin-0" if IS_CONTROL else data_directory))
    deadline = time.monotonic() + FAULT_SECONDS
    run_command("diff", "-r", expected, tree, timeout=FAULT_SECONDS, check=False)
    time.sleep(max(0, deadline - time.monotonic()))
    setting.unlink()

    def compare_tree() -> bool:
        for node, process in list(cluster.processes.items()):
            if process.poll() is not None:
                cluster.start_node(node)
        return run_command("diff", "-r", expected, tree, timeout=30, check=False).returncode == 0

    is_equal = wait_until(compare_tree, 30)
    run_counts = [len(list(directory.glob("metadata/*.run"))) for directory in sorted(data_directory.iterdir())]
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    return Result(is_equal, f"{is_equal=}, {run_counts=}, {problems=}")


if __name__ == "__main__":
    run_case(check_recovery, commands=["gcc", "diff"], needs_root=True)
