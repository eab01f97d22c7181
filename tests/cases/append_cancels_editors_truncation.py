#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The editor locks, truncates and writes a shorter buffer.
Between the truncation and the write, a logger on another mount appends a line through an open handle. With PAUSE=1, the editor's mount
is stopped for 11 s instead, and the logger opens the file meanwhile. Control: munich does not write.
Right outcome: a call of the editor fails, or its truncation has taken effect, so no version mixes its bytes with the truncated ones."""

import fcntl
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

IS_PAUSED = os.environ.get("PAUSE") == "1"


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"former ############\n")
    editor = os.open(austin / "f", os.O_RDWR)
    os.read(editor, 100)
    cluster.sync_sites()
    if not IS_CONTROL:
        (munich / "f").write_bytes(b"MUNICH ############\n")
    cluster.sync_sites()
    pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if str(austin) in arguments)
    log_path, flags = cluster.get_mount("austin", 1) / "f", os.O_WRONLY | os.O_APPEND
    logger = -1 if IS_PAUSED else os.open(log_path, flags)
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.ftruncate(editor, 0)
    if IS_PAUSED:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(11)
        logger = os.open(log_path, flags)
    os.write(logger, b"line\n")
    os.close(logger)
    os.kill(pid, signal.SIGCONT)
    try:
        os.pwrite(editor, b"new\n", 0)
        os.close(editor)
    except OSError as error:
        return Result(True, f"{error=}")
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(not any(b"new" in content and b"#" in content for content in versions.values()), f"{versions=}")


run_case(check_versions)
