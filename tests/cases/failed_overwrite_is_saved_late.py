#!/usr/bin/env python3
"""Two nodes are killed while two programs overwrite a file each, and both calls of `close` fail. Another program has the first file open with
O_RDWR. The mount of the second runs in a PID namespace of its own, and so cannot trace its program. Control: neither applies.
Right outcome: after the restart of the nodes, both files keep their content, and the edits are conflict copies. The other handle stays usable."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

STOPPED_NODES = ["austin-0", "austin-1"]


def is_close_refused(descriptor: int) -> bool:
    try:
        os.close(descriptor)
    except OSError:
        return True
    return False


def check_files(work_directory: Path) -> Result:
    cluster, container = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2"), work_directory / "container"
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    container.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", container]
    subprocess.Popen(command if IS_CONTROL else ["unshare", "--pid", "--fork", *command], stderr=subprocess.DEVNULL)
    assert wait_until(container.is_mount, 60)
    paths = [mount / "shared", container / "untraced"]
    for path in paths:
        path.write_bytes(b"old")
    other_descriptor = None if IS_CONTROL else os.open(paths[0], os.O_RDWR)
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    for descriptor in descriptors:
        os.write(descriptor, b"new")
    cluster.kill_nodes(STOPPED_NODES)
    with ThreadPoolExecutor() as executor:
        refusals = list(executor.map(is_close_refused, descriptors))
    for name in STOPPED_NODES:
        cluster.run_dev("node start", name)

    def read_files() -> dict[str, bytes]:
        with contextlib.suppress(OSError):
            return {path.name: path.read_bytes() for path in other_mount.iterdir()}
        return {}

    is_saved = wait_until(lambda: list(read_files().values()).count(b"new") == len(paths), 90)
    contents = [(other_mount / path.name).read_bytes() for path in paths]
    contents += [] if other_descriptor is None else [os.pread(other_descriptor, 10, 0)]
    return Result(all(refusals) and is_saved and set(contents) == {b"old"}, f"{refusals=}, {is_saved=}, {contents=}")


run_case(check_files, commands=["unshare"], needs_root=True)
