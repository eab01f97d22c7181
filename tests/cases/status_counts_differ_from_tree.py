#!/usr/bin/env python3
"""Two partitioned sites overwrite the same 10 files, and create the same 10 directories. Control: only one site does.
Right outcome: `file_count` and `directory_count` of `status` are the numbers of visible files and directories."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

NAME_COUNT = 10


def check_counts(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --wan none")
    mounts = [cluster.get_mount(site) for site in ("austin", "munich")]
    for index in range(NAME_COUNT):
        (mounts[0] / f"file-{index}").write_text("initial")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for mount in mounts[:1] if IS_CONTROL else mounts:
        for index in range(NAME_COUNT):
            (mount / f"file-{index}").write_text(mount.name)
            (mount / f"directory-{index}").mkdir()
    cluster.run_dev("heal")
    cluster.sync_sites()
    paths = list(mounts[0].iterdir())
    expected = sum(path.is_file() for path in paths), sum(path.is_dir() for path in paths)
    site = cluster.get_status()["sites"][0]
    actual = site["file_count"], site["directory_count"]
    return Result(actual == expected, f"files and directories: {expected=}, {actual=}")


run_case(check_counts)
