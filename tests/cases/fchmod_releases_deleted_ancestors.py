#!/usr/bin/env python3
"""Austin keeps `project/log` open for appending. Munich runs `rm -r project`. 10 s later the writer calls `fchmod`, and 3 s
after that it saves. No process is paused or restarted.

Control: no `fchmod`. Right outcome: the file returns as `project/log`, with mode 664."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_revived_path(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "project").mkdir()
    descriptor = os.open(austin / "project/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.fchmod(descriptor, 0o664)
    cluster.sync_sites()
    time.sleep(3)
    shutil.rmtree(munich / "project")
    cluster.sync_sites()
    time.sleep(10)
    if not IS_CONTROL:
        os.fchmod(descriptor, 0o664)
    time.sleep(3)
    os.write(descriptor, b"line\n")
    os.close(descriptor)
    modes = {str(path.relative_to(austin)): f"{path.stat().st_mode & 0o7777:o}" for path in austin.rglob("*")}
    return Result(modes == {"project": "755", "project/log": "664"}, f"modes={modes}")


run_case(check_revived_path)
