#!/usr/bin/env python3
"""Processes at austin read 8 logs whose data is still arriving from munich. Munich appends to them, and austin stats
them, as `ls -l` does. Then a process appends a line to an unrelated local file that has a reader, as under `tail -f`.
No node or link fails. Control: 7 logs. Right outcome: the local append takes less than 2 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

LOG_COUNT = 7 if IS_CONTROL else 8
LOG_BYTES = 16 * MIB
MAX_LATENCY_SECONDS = 2


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5")
    austin, observer, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    names = [f"log-{index}" for index in range(LOG_COUNT)]
    last_log = observer / names[-1]
    (austin / "local").write_text("first line\n")
    for name in names:
        (munich / name).write_bytes(os.urandom(LOG_BYTES))
    assert wait_until(lambda: last_log.exists() and last_log.stat().st_size == LOG_BYTES, 30)
    for name in names:
        PROCESS_CONTEXT.Process(target=(austin / name).read_bytes).start()
    time.sleep(0.3)
    for name in names:
        with (munich / name).open("a") as file:
            file.write("line\n")
    assert wait_until(lambda: last_log.stat().st_size > LOG_BYTES, 30)
    for name in names:
        PROCESS_CONTEXT.Process(target=(austin / name).stat).start()
    time.sleep(1.5)
    with (austin / "local").open():
        start_time = time.monotonic()
        with (austin / "local").open("a") as file:
            file.write("second line\n")
        latency = time.monotonic() - start_time
    return Result(latency < MAX_LATENCY_SECONDS, f"the local append took {latency:.2f} s beside {LOG_COUNT} readers")


run_case(check_append)
