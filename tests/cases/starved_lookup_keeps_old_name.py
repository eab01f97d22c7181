#!/usr/bin/env python3
"""A process with the idle scheduling policy looks up a file on a busy processor, so it applies the reply late.
Meanwhile another mount renames the file. A process of normal priority then looks up the old name.
Control: the first process has a normal priority. Right outcome: the old name does not exist."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

BUSY_PROCESS_COUNT = 4
TRIAL_COUNT = 15


def occupy_processor(processor: int) -> None:
    os.sched_setaffinity(0, {processor})
    while True:
        pass


def keep_leases(directory: Path) -> None:
    while True:
        (directory / "absent").exists()
        time.sleep(0.001)


def finds_old_name(path: Path, other_path: Path, processor: int) -> bool:
    has_started = PROCESS_CONTEXT.RawValue("b", 0)

    def look_up_file() -> None:
        os.sched_setaffinity(0, {processor})
        os.sched_setscheduler(0, os.SCHED_OTHER if IS_CONTROL else os.SCHED_IDLE, os.sched_param(0))
        has_started.value = 1
        while os.access(path, os.F_OK):
            pass

    other_path.touch()
    process = PROCESS_CONTEXT.Process(target=look_up_file)
    process.start()
    wait_until(lambda: has_started.value == 1, 20)
    time.sleep(0.8)
    other_path.rename(other_path.with_suffix(".new"))
    is_found = wait_until(lambda: os.access(path, os.F_OK), 2)
    process.kill()
    return is_found


def check_names(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    processor = max(os.sched_getaffinity(0))
    PROCESS_CONTEXT.Process(target=keep_leases, args=(mount,)).start()
    for _ in range(BUSY_PROCESS_COUNT):
        PROCESS_CONTEXT.Process(target=occupy_processor, args=(processor,)).start()
    for name in map(str, range(TRIAL_COUNT)):
        if finds_old_name(mount / name, other_mount / name, processor):
            return Result(False, f"trial {name}: the old name was found after the rename had returned")
    return Result(True, f"no old name was found in {TRIAL_COUNT} trials")


run_case(check_names)
