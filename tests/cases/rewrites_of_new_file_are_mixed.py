#!/usr/bin/env python3
"""One mount creates a file with O_TRUNC and writes a document. After that write has returned, a second mount opens the file
with O_TRUNC and writes another one. Both orders of the two closes are run; the shorter document is closed last.
Control: a local directory. Right outcome: the file has the second document, whose truncation followed the first write."""

import os
from collections.abc import Sequence
from pathlib import Path

from common import Cluster, Result, run_case, start_cluster_or_control

LONG_DOCUMENT = b'{"state": "running", "host": "worker"}'
SHORT_DOCUMENT = b'{"state": "done"}'


def rewrite_new_file(cluster: Cluster, name: str, documents: Sequence[bytes], close_order: Sequence[int]) -> Result:
    paths = [cluster.get_mount("austin", index) / name for index in range(2)]
    descriptors = []
    for path, document in zip(paths, documents, strict=True):
        descriptors.append(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644))
        os.write(descriptors[-1], document)
    for index in close_order:
        os.close(descriptors[index])
    content = paths[0].read_bytes()
    return Result(content == documents[1], f"{name} has {content!r}")


def check_content(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    results = [
        rewrite_new_file(cluster, "creator_closes_first", [LONG_DOCUMENT, SHORT_DOCUMENT], [0, 1]),
        rewrite_new_file(cluster, "creator_closes_last", [SHORT_DOCUMENT, LONG_DOCUMENT], [1, 0]),
    ]
    return Result(all(result.is_passed for result in results), "; ".join(result.summary for result in results))


run_case(check_content)
