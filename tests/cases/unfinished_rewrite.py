"""Saves the protected version of `out/checkpoint` at austin, and checks that a whole version survives the loss of that site."""

import os
from pathlib import Path

from common import MIB, Cluster, Result
from site_loss import describe_files, find_content, retire_austin

# Over twice the rewrite window of 30 s.
JOB_SECONDS = 90
FRAGMENT_BYTES = 100_000


def save_checkpoint(cluster: Cluster) -> tuple[Path, bytes]:
    path, content = cluster.get_mount("austin") / "out" / "checkpoint", os.urandom(2 * MIB)
    path.parent.mkdir()
    path.write_bytes(content)
    cluster.sync_sites()
    return path, content


def check_versions_after_loss(cluster: Cluster, *old_contents: bytes) -> Result:
    """Call while the job is unfinished, so that each of `old_contents` is the only whole version of its file."""
    output = retire_austin(cluster)
    lost_count = sum(not find_content(cluster, content) for content in old_contents)
    sizes = sorted(set(describe_files(cluster).values()))
    return Result(lost_count == 0, f"{lost_count} of {len(old_contents)} versions are lost; munich has {sizes=}; site retire: {output}")
