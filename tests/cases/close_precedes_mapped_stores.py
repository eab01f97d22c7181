#!/usr/bin/env python3
"""One thread stores a counter to a mapping of `cause`, and then saves it in `effect`. A second thread appends to a log and
calls fstat, which commits the edits of both. Control: no second thread.
Right outcome: another site never reads a lower counter in `cause` than it has read in `effect`."""

import itertools
import mmap
import os
import threading
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 10
COUNTER_BYTES = 8


def append_bytes(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT)
    while not IS_CONTROL:
        os.write(descriptor, b"x")
        os.fstat(descriptor)


def write_counters(directory: Path) -> None:
    threading.Thread(target=append_bytes, args=(directory / "log",)).start()
    mapping = mmap.mmap(os.open(directory / "cause", os.O_RDWR), COUNTER_BYTES)
    for counter in itertools.count(1):
        mapping[:] = counter.to_bytes(COUNTER_BYTES, "little")
        descriptor = os.open(directory / "effect", os.O_WRONLY)
        os.write(descriptor, counter.to_bytes(COUNTER_BYTES, "little"))
        os.close(descriptor)
        time.sleep(0.02)


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    directory, remote_directory = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in "cause", "effect":
        (directory / name).write_bytes(bytes(COUNTER_BYTES))
    cluster.sync_sites()
    PROCESS_CONTEXT.Process(target=write_counters, args=(directory,)).start()
    deadline, effects, wrong_effects = time.monotonic() + DURATION_SECONDS, set(), set()
    while time.monotonic() < deadline:
        effect = int.from_bytes((remote_directory / "effect").read_bytes(), "little")
        effects.add(effect)
        if int.from_bytes((remote_directory / "cause").read_bytes(), "little") < effect:
            wrong_effects.add(effect)
    summary = f"{len(wrong_effects)} of {len(effects)} effects preceded their cause"
    return Result(len(effects) > 1 and not wrong_effects, summary)


run_case(check_order)
