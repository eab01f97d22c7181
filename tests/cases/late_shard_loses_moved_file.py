#!/usr/bin/env python3
"""During a partition, munich removes some directories, and moves files into others that bengaluru removes. It also changes
the files of `busy`, whose records are on one shard, so that step 0 of austin's merges is late there. Control: `busy` is unchanged.
Right outcome: no site keeps a removed directory, each has all moved files, and fsck passes."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_COUNT, CASE_COUNT, ROUND_COUNT = 4000, 40, 2


def check_merges(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 4 --wan none")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])
    (munich / "busy").mkdir()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: (munich / f"busy/{index}").touch(), range(FILE_COUNT)))
    for round_index in range(ROUND_COUNT):
        names = [f"{round_index}-{index}" for index in range(CASE_COUNT)]
        for name in names:
            for prefix in ["removed", "raced", "other"]:
                (munich / f"{prefix}-{name}").mkdir()
            (munich / f"busy/old-{name}").touch()
            (munich / f"busy/old-{name}").rename(munich / f"removed-{name}/file")
            (munich / f"busy/new-{name}").touch()
        cluster.sync_sites()
        cluster.run_dev("partition", "austin", "munich", "bengaluru")
        for index, name in enumerate(names):
            with ThreadPoolExecutor(16) as pool:
                paths = [munich / f"busy/{each}" for each in range(index, FILE_COUNT, CASE_COUNT) if not IS_CONTROL]
                list(pool.map(lambda path: os.setxattr(path, "user.a", os.urandom(200)), paths))
            (munich / f"other-{name}/file").touch()
            (munich / f"removed-{name}/file").unlink()
            (munich / f"removed-{name}").rmdir()
            (munich / f"busy/new-{name}").rename(munich / f"raced-{name}/file")
            (bengaluru / f"raced-{name}").rmdir()
            if index % 5 == 4:
                # The two streams then depend on each other, so austin merges both in the same cuts.
                cluster.run_dev("partition", "austin")
                (munich / f"munich-{name}").touch()
                (bengaluru / f"bengaluru-{name}").touch()
                for marker in [bengaluru / f"munich-{name}", munich / f"bengaluru-{name}"]:
                    wait_until(marker.exists, 10)
                cluster.run_dev("partition", "austin", "munich", "bengaluru")
        cluster.run_dev("heal")
        cluster.sync_sites()
        fsck = cluster.run_admin("fsck", check=False)
        counts = {
            mount.name: {
                "kept_directories": sum((mount / f"removed-{name}").exists() for name in names),
                "lost_files": sum(not (mount / f"raced-{name}/file").exists() for name in names),
            }
            for mount in [austin, munich, bengaluru]
        }
        if fsck.returncode or any(any(each.values()) for each in counts.values()):
            return Result(False, f"round {round_index}: {counts}, fsck status {fsck.returncode}")
    return Result(True, f"{ROUND_COUNT} rounds have converged")


if __name__ == "__main__":
    run_case(check_merges)
