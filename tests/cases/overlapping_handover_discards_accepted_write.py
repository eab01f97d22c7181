#!/usr/bin/env python3
"""For each of 49 filesets of austin, root hands it over to munich, where a job then writes a line. Meanwhile root at bengaluru starts a
handover to that site, with other start times for each fileset. Control: each second handover starts after the job's write.
Right outcome: bengaluru has every line that `write` has accepted."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

FILESET_COUNT = 49
DELAY_COUNT = 7
DELAY_STEP_SECONDS = 0.25


def check_handovers(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = map(cluster.get_mount, ("austin", "munich", "bengaluru"))
    indexes = range(FILESET_COUNT)
    for index in indexes:
        run_command(BINARY, "fileset", "create", austin / str(index))
        run_command(BINARY, "fileset", "set", austin / str(index), "--writer", "austin", "--force")
    cluster.sync_sites()
    write_events, descriptors = [Event() for _ in indexes], {}

    def set_writer(site: str, index: int) -> bool:
        fileset = cluster.get_mount(site) / str(index)
        return run_command(BINARY, "fileset", "set", fileset, "--writer", site, check=False).returncode == 0

    def run_job(index: int) -> None:
        time.sleep(index % DELAY_COUNT * DELAY_STEP_SECONDS)
        with contextlib.suppress(OSError):
            if set_writer("munich", index):
                descriptor = os.open(munich / f"{index}/log", os.O_WRONLY | os.O_CREAT)
                os.write(descriptor, b"result\n")
                descriptors[index] = descriptor
        write_events[index].set()

    def run_second_handover(index: int) -> bool:
        write_events[index].wait(None if IS_CONTROL else index // DELAY_COUNT * DELAY_STEP_SECONDS)
        return set_writer("bengaluru", index)

    with ThreadPoolExecutor(2 * FILESET_COUNT) as executor:
        jobs, results = executor.map(run_job, indexes), executor.map(run_second_handover, indexes)
    list(jobs)
    succeeded = list(results)
    for descriptor in descriptors.values():
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)
    cluster.sync_sites()
    lost_indexes = [index for index in sorted(descriptors) if (bengaluru / f"{index}/log").read_text() != "result\n"]
    second_results = [succeeded[index] for index in lost_indexes]
    return Result(not lost_indexes, f"{len(descriptors)} writes were accepted; {lost_indexes=}, {second_results=}")


run_case(check_handovers, needs_root=True)
