#!/usr/bin/env python3
"""A job at munich rewrites a file whose data has not arrived, in turn with its log. austin has deleted that file, and is cut off.
Control: the data has arrived. Right outcome: the job closes both files, and creates a third."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_job(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 2")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "output").write_bytes(os.urandom(20_000 if IS_CONTROL else 32 * MIB))
    (austin / "ready").touch()
    assert wait_until((munich / "ready").exists, 60), "munich has not merged the file"
    if IS_CONTROL:
        cluster.sync_sites()
    log, output = (os.open(munich / name, os.O_WRONLY | os.O_CREAT) for name in ("log", "output"))
    (austin / "output").unlink()
    assert wait_until(lambda: "output" not in os.listdir(other_mount), 60), "munich has not merged the deletion"
    cluster.run_dev("partition", "austin")
    content, errors = os.urandom(20_000), []
    os.ftruncate(output, 0)
    for descriptor, data in (log, b"start\n"), (output, content), (log, b"end\n"):
        os.write(descriptor, data)
    for call in lambda: os.close(output), lambda: os.close(log), (munich / "done").touch:
        try:
            call()
        except OSError as error:
            errors.append(error.strerror)
    files = {path.name: path.read_bytes() for path in other_mount.iterdir()}
    expected = {"output": content, "log": b"start\nend\n", "ready": b"", "done": b""}
    return Result(not errors and files == expected, f"{errors=}, sizes={ {name: len(data) for name, data in files.items()} }")


run_case(check_job)
