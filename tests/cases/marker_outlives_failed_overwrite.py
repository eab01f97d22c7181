#!/usr/bin/env python3
"""A program overwrites `data`, and then appends `done` to `status`. The site loses its quorum, both `close` calls fail, and the quorum returns.
Control: the program exits without calling `close`.
Right outcome: whoever sees `done` in `status` also sees the new content of `data`."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def check_marker(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "data").write_text("old\n")
    (mount / "status").write_text("running\n")
    stopped_nodes = list(cluster.get_node_pids())[:2]

    def run_program() -> None:
        os.setsid()
        data, status = os.open(mount / "data", os.O_WRONLY), os.open(mount / "status", os.O_WRONLY | os.O_APPEND)
        os.write(data, b"new\n")
        os.write(status, b"done\n")
        cluster.kill_nodes(stopped_nodes)
        for descriptor in () if IS_CONTROL else (data, status):
            with contextlib.suppress(OSError):
                os.close(descriptor)

    def has_marker() -> bool:
        with contextlib.suppress(OSError):
            return "done" in (other_mount / "status").read_text()
        return False

    program = PROCESS_CONTEXT.Process(target=run_program)
    program.start()
    program.join()
    assert program.exitcode == 0
    for name in stopped_nodes:
        cluster.run_dev("node start", name)
    is_marked = wait_until(has_marker, 30)
    is_new = wait_until(lambda: (other_mount / "data").read_text() == "new\n", 5)
    contents = {path.name: path.read_text() for path in other_mount.iterdir()}
    return Result(is_new or not is_marked, f"{contents=}")


run_case(check_marker)
