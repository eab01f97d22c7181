#!/usr/bin/env python3
"""In a partition, both sites run `rm -r` on a directory, and austin removes a file that munich edits. A job at austin then writes
to its descriptors of the two unlinked files. Control: it does not write. Right outcome: the directory stays deleted, and the edit of munich
has the name."""

import os
import shutil
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "run").mkdir()
    descriptors = [os.open(austin / name, os.O_WRONLY | os.O_CREAT) for name in ("run/log", "report")]
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    shutil.rmtree(austin / "run")
    shutil.rmtree(munich / "run")
    (austin / "report").unlink()
    (munich / "report").write_bytes(b"edit of munich")
    for descriptor in descriptors:
        if not IS_CONTROL:
            os.write(descriptor, b"written after the unlink")
        os.close(descriptor)
    cluster.run_dev("heal")
    cluster.sync_sites()
    contents = {str(path.relative_to(munich)): path.read_bytes() for path in munich.rglob("*") if path.is_file()}
    return Result(contents == {"report": b"edit of munich"}, f"{contents=}")


run_case(check_file)
