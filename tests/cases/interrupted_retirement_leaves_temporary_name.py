#!/usr/bin/env python3
"""munich overwrites 60 files of mode 644, runs `chmod 755`, and is lost before their data arrives. `site retire` is killed as soon
as one name has its old content again. A user saves that file by rename, and the operator repeats the command as the runbook says.
Control: the user saves nothing.
Right outcome: the second run finishes the retirement, reports no file that does not exist, and leaves no temporary name."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_COUNT = 60


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"tool{index}" for index in range(FILE_COUNT)]
    for name in names:
        (munich / name).write_text(name)
    cluster.sync_sites()
    for name in names:
        path = munich / name
        path.write_bytes(os.urandom(3 * MIB))
        path.chmod(0o755)
    assert wait_until(lambda: (austin / names[-1]).stat().st_mode & 0o111 != 0, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    first_run = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE)
    assert first_run.stdout is not None
    path = austin / first_run.stdout.readline().decode().split(":")[0].lstrip("/")
    # Steps of 1 ms only select the moment of the interruption.
    first_run.send_signal(signal.SIGSTOP)
    while path.stat().st_size > MIB:
        first_run.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        first_run.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
    first_run.kill()
    first_run.wait()
    if not IS_CONTROL:
        (austin / "saved").write_text("saved by a user")
        (austin / "saved").rename(path)
    second_run = cluster.run_admin("site retire", "munich", "--timeout", 20, check=False)
    is_synced = cluster.sync_sites(10, check=False)
    # The old content of a file whose new data has crossed the link is saved.
    saved_names = [f"lost+found-munich/{name}" for name in names if (austin / name).stat().st_size > MIB]
    other_names = sorted({str(each.relative_to(austin)) for each in austin.rglob("*") if each.is_file()} - {*names, *saved_names})
    wrong_reports = [line for line in second_run.stdout.splitlines() if f"/{path.name}.lost-" in line]
    return Result(second_run.returncode == 0 and is_synced and not other_names, f"{other_names=}; {wrong_reports=}")


run_case(check_retirement)
