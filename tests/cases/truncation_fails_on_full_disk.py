#!/usr/bin/env python3
"""A process appends to a log until the disks of the site are full, and keeps the log open. Another process of that mount
then empties the log to free space, as `: > log` and logrotate do. Control: the writer has exited.
Right outcome: the truncation succeeds, and the second mount shows an empty log."""

import contextlib
import os
import shutil
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

ATTEMPT_COUNT = 5


def fill_disks(path: Path, is_full: Event) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    with contextlib.suppress(OSError):
        while True:
            os.write(descriptor, os.urandom(4 * MIB))
            os.fsync(descriptor)
    is_full.set()
    time.sleep(0 if IS_CONTROL else 120)


def check_truncation(work_directory: Path) -> Result:
    (work_directory / "disk").mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", work_directory / "disk")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    # Only the chunks are on that disk, because the nodes refuse a truncation once they have noticed a full metadata disk.
    cluster.run_dev("down")
    for index in range(3):
        directory = cluster.directory / "data" / f"austin-{index}" / "chunks"
        directory.symlink_to(shutil.move(directory, work_directory / "disk" / f"austin-{index}"))
    cluster.run_dev("up")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    is_full = PROCESS_CONTEXT.Event()
    PROCESS_CONTEXT.Process(target=fill_disks, args=(path, is_full)).start()
    assert is_full.wait(120)
    # This takes more space than the collection of the refused writes frees, and less than the reserve.
    (work_directory / "disk" / "filler").write_bytes(bytes(20 * MIB))
    for _ in range(ATTEMPT_COUNT):
        truncation = run_command("sh", "-c", ': > "$0"', path, check=False)
        if truncation.returncode == 0:
            break
        time.sleep(2)
    size = other_path.stat().st_size
    return Result(
        truncation.returncode == 0 and size == 0,
        f"the truncation gave '{truncation.stdout.split(': ')[-1].strip() or 'success'}'; size={size}",
    )


run_case(check_truncation, needs_root=True)
