"""austin saves four files, and `sync` succeeds. A job opens its four outputs, and computes for 42 s. It then ends each old version in another way,
writes a first part of each output, and computes for 105 s with the outputs open. austin is destroyed and retired. Control: no delay of 42 s."""

import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, MIB, Cluster, Result
from site_loss import find_content, retire_austin

common.CASE_TIMEOUT_SECONDS = 400


def check_versions(work_directory: Path, expected_names: list[str], renames_again: bool = False) -> Result:
    """munich must have the old versions of `expected_names`, in the tree, in `lost+found-austin` or in a snapshot."""
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    mount = cluster.get_mount("austin")
    old_contents = {name: os.urandom(2 * MIB) for name in ("overwritten", "truncated", "input", "directory/file")}
    (mount / "directory").mkdir()
    (mount / "staging").mkdir()
    for name, content in old_contents.items():
        (mount / name).write_bytes(content)
    cluster.sync_sites()
    modes = {"overwritten": "r+b", "truncated": "ab", "output": "wb", "staging/file": "wb"}
    files = [(mount / name).open(mode, buffering=0) for name, mode in modes.items()]
    time.sleep(0 if IS_CONTROL else 42)
    os.truncate(mount / "truncated", 0)
    (mount / "input").unlink()
    (mount / "directory/file").unlink()
    (mount / "staging").rename(mount / "directory")
    for file in files:
        file.write(os.urandom(500_000))
    if renames_again and not IS_CONTROL:
        time.sleep(42)
        (mount / "directory").rename(mount / "final")
    time.sleep(105)
    cluster.run_dev("partition", "austin")
    for file in files:
        file.write(os.urandom(500_000))
        file.close()
    output = retire_austin(cluster)
    lost_names = [name for name, content in old_contents.items() if not find_content(cluster, content)]
    return Result(set(lost_names).isdisjoint(expected_names), f"{lost_names=}; site retire: {output}")
