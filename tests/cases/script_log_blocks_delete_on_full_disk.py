#!/usr/bin/env python3
"""The disks of a site are full. One user's script has its output redirected to a log. It has printed a line, and run
a command that wrote to the inherited descriptor. Now it sleeps. Another user tries for 20 s to remove a large file.
Control: the shell itself writes the output. Right outcome: the removal succeeds, because deletes work on full disks."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command

WRITER_UID = 1001


def fill_disks(directory: Path) -> None:
    for byte_count in 4 * MIB, 64 << 10:
        for index in itertools.count():
            try:
                (directory / f"data-{byte_count}-{index}").write_bytes(os.urandom(byte_count))
            except OSError:
                break


def check_removal(work_directory: Path) -> Result:
    (work_directory / "cluster").mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", work_directory / "cluster")
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    command = "printf %s $(seq 20000)" if IS_CONTROL else "seq 20000"
    script = f"exec 3>&1 >log 2>/dev/null; echo opened >&3; read; echo start; {command}; echo written >&3; sleep 120; true"
    job = subprocess.Popen(["bash", "-c", script], cwd=mount, user=WRITER_UID, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdin is not None and job.stdout is not None
    # The nodes refuse a create once they have noticed the filler.
    assert job.stdout.readline() == b"opened\n"
    fill_disks(mount)
    # This takes more space than the collection of the refused writes frees, and less than the reserve.
    (work_directory / "cluster" / "filler").write_bytes(bytes(20 * MIB))
    job.stdin.close()
    assert job.stdout.readline() == b"written\n"
    # The mount caches the lineage of the exited command for 1 s.
    time.sleep(2)
    for attempt in range(1, 11):
        removal = run_command("rm", mount / f"data-{4 * MIB}-0", check=False)
        if removal.returncode == 0:
            return Result(True, f"attempt {attempt} removed the file")
        time.sleep(2)
    return Result(False, f"10 of 10 attempts failed: {removal.stdout.split(': ')[-1]}")


run_case(check_removal, needs_root=True)
