#!/usr/bin/env python3
"""A thread reads a cached file in a loop, and loses its processor at random instants. Meanwhile its own mount or another one appends
to the file, or truncates it. Control: appends on a local disk. Right outcome: no read has a zero.
Only a kernel with `preempt=full` preempts the thread at the critical instant."""

import itertools
from pathlib import Path

from common import IS_CONTROL, MissingRequirementError, Result, run_case, run_command, start_cluster_or_control

ROUND_COUNT = 300
UNSUPPORTED_STATUS = 77


def check_reads(work_directory: Path) -> Result:
    program = work_directory / "preempted-reader"
    run_command("gcc", "-O2", "-pthread", "-o", program, Path(__file__).with_name("preempted-reader.c"))
    cluster, zero_read_counts = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2"), {}
    for change, mount_index in itertools.product(["append"] if IS_CONTROL else ["append", "truncate"], range(2)):
        name = f"{change}-on-mount-{mount_index}"
        paths = (cluster.get_mount("austin", index) / name for index in (0, mount_index))
        result = run_command(program, *paths, change, str(ROUND_COUNT), timeout=180, check=False)
        if result.returncode == UNSUPPORTED_STATUS:
            raise MissingRequirementError(result.stdout)
        assert result.returncode == 0, result.stdout
        zero_read_counts[name] = int(result.stdout)
    return Result(not any(zero_read_counts.values()), f"{zero_read_counts=}")


run_case(check_reads, commands=["gcc"], needs_root=True)
