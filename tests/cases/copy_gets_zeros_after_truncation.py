#!/usr/bin/env python3
"""One mount appends to a log and truncates it in turn. Three processes on a second mount, which never writes the log,
copy it within that mount by cp, which uses copy_file_range. COPY=call makes only that system call.
Control: they copy by dd, which uses read. Right outcome: no copy has a zero byte (C21)."""

import os
import random
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

DURATION_SECONDS = 40
COPIER_COUNT = int(os.environ.get("COPIER_COUNT", "3"))
KEPT_BYTES = int(os.environ.get("KEPT_BYTES", "5000"))


def rotate_log(path: Path) -> None:
    while True:
        with open(path, "ab") as file:
            file.write(b"x" * 10000)
        time.sleep(random.random() * 0.01)
        os.truncate(path, KEPT_BYTES)
        time.sleep(random.random() * 0.01)


def copy_file(path: Path, copy_path: Path) -> None:
    if IS_CONTROL:
        run_command("dd", f"if={path}", f"of={copy_path}", "bs=1M")
    elif os.environ.get("COPY") == "call":
        with open(path, "rb") as source, open(copy_path, "wb") as target:
            while os.copy_file_range(source.fileno(), target.fileno(), MIB):
                pass
    else:
        run_command("cp", path, copy_path)


def repeat_copy(path: Path, copy_path: Path, results) -> None:
    deadline, outcomes = time.monotonic() + DURATION_SECONDS, []
    while time.monotonic() < deadline:
        copy_file(path, copy_path)
        data = copy_path.read_bytes()
        outcomes.append((len(data), data.find(0), data.count(0)))
    results.put(outcomes)


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    other_path.touch()
    results = PROCESS_CONTEXT.Queue()
    PROCESS_CONTEXT.Process(target=rotate_log, args=(other_path,)).start()
    for index in range(COPIER_COUNT):
        PROCESS_CONTEXT.Process(target=repeat_copy, args=(path, path.with_name(f"copy{index}"), results)).start()
    outcomes = [outcome for _ in range(COPIER_COUNT) for outcome in results.get()]
    wrong_copies = [outcome for outcome in outcomes if outcome[2]]
    summary = f"{len(wrong_copies)} of {len(outcomes)} had zeros; (length, first zero, zero count): {wrong_copies[:3]}"
    return Result(not wrong_copies, summary)


run_case(check_copies, commands=["cp", "dd"])
