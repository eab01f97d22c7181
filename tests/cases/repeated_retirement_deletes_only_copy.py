#!/usr/bin/env python3
"""`site retire` is killed after it has saved the old content of a file as NAME.restored-1-INODE, and before that copy gets NAME.
A user deletes the unreadable NAME, and makes the copy executable. The operator repeats the command. Control: there is no `chmod`.
Right outcome: a file still has the old content."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, MissingRequirementError, Result, run_case, wait_until

FILE_COUNT = 60


def find_untransferred_file(directory: Path) -> Path | None:
    """Returns a file that has the link NAME.lost-INODE, and still has its lost version."""
    paths = (link.with_suffix("") for link in directory.glob("*.lost-*"))
    return next((path for path in paths if path.stat().st_size > MIB), None)


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"tool{index}" for index in range(FILE_COUNT)]
    for name in names:
        (munich / name).write_text(name)
    cluster.sync_sites()
    for name in names:
        (munich / name).write_bytes(os.urandom(2 * MIB))
        (munich / name).chmod(0o755)
    assert wait_until(lambda: (austin / names[-1]).stat().st_mode & 0o111 != 0, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    first_run = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE)
    assert first_run.stdout is not None
    first_run.stdout.readline()
    # Steps of 1 ms only select the moment of the interruption.
    first_run.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    while (path := find_untransferred_file(austin)) is None:
        if first_run.poll() is not None:
            raise MissingRequirementError("no step ended within a transfer, so the trigger is missing")
        first_run.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        first_run.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
    first_run.kill()
    first_run.wait()

    [copy] = austin.glob(f"{path.name}.restored-*")
    assert copy.read_text() == path.name
    path.unlink()
    if not IS_CONTROL:
        copy.chmod(0o755)
    output = cluster.run_admin("site retire", "munich", "--timeout", 30).stdout
    copy_names = [each.name for each in austin.rglob(f"{path.name}.*") if each.read_bytes() == path.name.encode()]
    reports = [line for line in output.splitlines() if f"/{path.name}." in line]
    return Result(bool(copy_names), f"after the second run, the content of {copy.name} is in {copy_names=}; {reports=}")


run_case(check_retirement)
