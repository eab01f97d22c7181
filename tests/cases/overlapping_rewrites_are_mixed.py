#!/usr/bin/env python3
"""One mount opens a file with O_TRUNC and writes a long document. After that write has returned, a second mount opens the
file with O_TRUNC and writes a short one. They close in the same order. Control: both use one mount.
Right outcome: the file has the short document, as on a local disk. The second writer is last in each of its calls."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

DOCUMENTS = [b'{"state": "running", "host": "first"}', b'{"state": "done"}']


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", 0 if IS_CONTROL else index) / "status.json" for index in range(2)]
    paths[0].write_bytes(b"{}")
    descriptors = []
    for path, document in zip(paths, DOCUMENTS, strict=True):
        descriptors.append(os.open(path, os.O_WRONLY | os.O_TRUNC))
        os.write(descriptors[-1], document)
    for descriptor in descriptors:
        os.close(descriptor)
    content = paths[0].read_bytes()
    return Result(content == DOCUMENTS[1], f"the file has {content!r}")


run_case(check_content)
