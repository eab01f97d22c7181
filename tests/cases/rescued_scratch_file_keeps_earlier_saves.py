#!/usr/bin/env python3
"""A writer at austin creates a file, unlinks it 50 ms later, and then writes, reads and closes it. Each second file is also saved before
the unlink. A process at munich renames each file as soon as it sees it. Control: the unlink follows after 150 ms.
Right outcome: the handle reads all its bytes, and each renamed file has what was saved before the unlink."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 40
EARLIER_SAVES = [b"", b"saved "]


def rename_files(directory: Path) -> None:
    while True:
        for path in directory.glob("old-*"):
            with contextlib.suppress(FileNotFoundError):
                path.rename(directory / path.name.replace("old", "new"))


def check_files(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    PROCESS_CONTEXT.Process(target=rename_files, args=(munich,)).start()
    # A new leader does not yet know which clients have handles.
    time.sleep(7)
    for index in range(ROUND_COUNT):
        with open(austin / f"old-{index}", "w+b", buffering=0) as file:
            file.write(EARLIER_SAVES[index % 2])
            os.fsync(file)
            time.sleep(0.15 if IS_CONTROL else 0.05)
            (austin / f"old-{index}").unlink(missing_ok=True)
            file.write(b"later")
            os.fsync(file)
            content = os.pread(file.fileno(), 100, 0)
            assert content == EARLIER_SAVES[index % 2] + b"later", f"the handle of file {index} reads {content!r}"
    cluster.sync_sites()
    files = [(EARLIER_SAVES[int(path.name.removeprefix("new-")) % 2], path.read_bytes()) for path in munich.glob("new-*")]
    is_passed = any(saved for saved, _ in files) and all(content in (saved, saved + b"later") for saved, content in files)
    return Result(is_passed, f"earlier saves and contents of {len(files)} renamed files: {set(files)}")


run_case(check_files)
