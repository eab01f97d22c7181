#!/usr/bin/env python3
"""munich writes files whose names reach austin but whose data does not, and is lost. `site retire` gets SIGINT (Ctrl-C)
after its first line, at five different delays, and is then run to its end. Control: it is not interrupted.
Right outcome: each file that the retirement has emptied is printed by one of the runs."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_COUNT = 600
FILE_BYTES = 100_000
INTERRUPT_DELAYS = (0.001, 0.002, 0.003, 0.004, 0.005)


def run_interrupted_retirement(cluster: Cluster, delay: float) -> list[str]:
    """Sends SIGINT `delay` seconds after the first line of output, and returns all lines."""
    process = subprocess.Popen(
        [BINARY, "site", "retire", "--cluster", str(cluster.directory), "munich"],
        stdout=subprocess.PIPE, text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # noqa: PLW1509 (there is one thread)
    )
    assert process.stdout is not None
    first_line = process.stdout.readline()
    time.sleep(delay)
    process.send_signal(signal.SIGINT)
    lines = [first_line, *process.stdout]
    process.wait()
    return lines


def check_report(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"file-{index}" for index in range(FILE_COUNT)]
    for name in names:
        (munich / name).write_bytes(os.urandom(FILE_BYTES))
    (munich / "done").touch()
    assert wait_until((austin / "done").exists, 60), "the names did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])

    lines = []
    for delay in () if IS_CONTROL else INTERRUPT_DELAYS:
        lines += run_interrupted_retirement(cluster, delay)
    lines += cluster.run_admin("site retire", "munich").stdout.splitlines()

    printed_names = {line[1:].split(":")[0] for line in lines if "lost a version" in line}
    emptied_names = {name for name in names if (austin / name).stat().st_size == 0}
    assert len(emptied_names) > FILE_COUNT / 2, f"only {len(emptied_names)} files lost their data"
    omitted_names = sorted(emptied_names - printed_names)
    return Result(
        not omitted_names,
        f"{len(emptied_names)} files were emptied, and {len(omitted_names)} of them were never printed: {omitted_names[:3]}",
    )


run_case(check_report)
