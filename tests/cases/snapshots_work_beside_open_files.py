#!/usr/bin/env python3
"""Programs on two mounts keep files open with writes, mapped stores and locks, while a snapshot is taken and restored.
Right outcome: the snapshot has the unsaved edits of its own mount too, `diff` and `restore` see the later ones, and the snapshot
that undoes the restoration has those."""

import fcntl
import json
import mmap
import os
from pathlib import Path

from common import BINARY, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

NAMES = ["written0", "written1", "mapped0", "mapped1"]


def check_open_files(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    trees = [cluster.get_mount("austin", index) / "tree" for index in range(2)]
    trees[0].mkdir()
    # A child that inherits the descriptors would save the files when it closes them.
    pool = PROCESS_CONTEXT.Pool(1)
    descriptors = {name: os.open(trees[int(name[-1])] / name, os.O_RDWR | os.O_CREAT) for name in NAMES}
    for descriptor in descriptors.values():
        os.write(descriptor, b"saved")
        os.fsync(descriptor)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mappings = [mmap.mmap(descriptors[name], 5) for name in NAMES[2:]]

    def write_files(content: bytes) -> None:
        for name in NAMES[:2]:
            os.pwrite(descriptors[name], content, 0)
        for mapping in mappings:
            mapping[:] = content
        # No reader sees the unsaved edits of another mount.
        for name in NAMES[1::2]:
            os.fsync(descriptors[name])

    def read_files(directory: Path) -> list[bytes]:
        return [(directory / name).read_bytes() for name in NAMES]

    def run_snapshot(*arguments: str | Path) -> str:
        return pool.apply(run_command, (BINARY, "snapshot", *arguments, "--json"), {"cwd": trees[0]}).stdout

    write_files(b"first")
    run_snapshot("create", "first")
    write_files(b"later")
    results: dict[str, object] = {"snapshot": read_files(trees[1] / ".snapshot/first")}
    results["diff"] = sorted(Path(change["path"]).name for change in json.loads(run_snapshot("diff", ".", "first")))
    write_files(b"final")
    undo_name = json.loads(run_snapshot("restore", ".", "--from", "first"))["undo_snapshot"]
    results["undo"] = read_files(trees[1] / ".snapshot" / undo_name)
    results["restored"] = read_files(trees[0]) + read_files(trees[1])
    results["descriptors"] = [os.pread(descriptor, 5, 0) for descriptor in descriptors.values()]
    for mapping in mappings:
        mapping.close()
    for descriptor in descriptors.values():
        os.close(descriptor)
    results["closed"] = read_files(trees[0]) + read_files(trees[1])
    expected = {
        "snapshot": [b"first"] * 4, "diff": sorted(NAMES), "undo": [b"final"] * 4, "restored": [b"first"] * 8,
        "descriptors": [b"final"] * 4, "closed": [b"first"] * 8,
    }
    differences = {key: value for key, value in results.items() if value != expected[key]}
    return Result(not differences, f"{differences=}")


run_case(check_open_files)
