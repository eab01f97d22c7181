#!/usr/bin/env python3
"""In a partition, austin writes `p/f` while munich moves it to `t/s/f`. `p` and `t` have mode 700. During the merge, austin moves `t/s` out of `t`.
Control: austin runs `chmod 755 t` instead. Right outcome: if the file was not yet in `s` after that call, it has mode 600."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

FILE_COUNT, ROUND_COUNT = 800, 5


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --mounts 2")
    local, observer, remote = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    pool, races, late_count = ThreadPoolExecutor(64), [], 0
    for round_index in range(ROUND_COUNT):
        names = [f"{index % 20}/{round_index}-{index}" for index in range(FILE_COUNT)]

        def create_directories(name: str) -> None:
            (local / name / "p").mkdir(0o700, parents=True)
            (local / name / "t").mkdir(0o700)
            (local / name / "t/s").mkdir()
            (local / name / "p/f").touch()

        def start_race(name: str) -> None:
            (local / name / "p/f").write_text("secret")
            (remote / name / "p/f").rename(remote / name / "t/s/f")

        def open_target(index: int, name: str, start: float) -> str | None:
            time.sleep(max(0, start + index * 0.0012 - time.time()))
            if IS_CONTROL:
                (local / name / "t").chmod(0o755)
            else:
                (local / name / "t/s").rename(local / name / "s")
            parent = f"{name}/t/s" if IS_CONTROL else f"{name}/s"
            return None if os.listdir(observer / parent) else f"{parent}/f"

        list(pool.map(create_directories, names))
        cluster.sync_sites()
        cluster.run_dev("partition", "austin")
        list(pool.map(start_race, names))
        cluster.run_dev("heal")
        paths = list(pool.map(open_target, range(FILE_COUNT), names, [time.time()] * FILE_COUNT))
        races += filter(None, paths)
        late_count += paths.count(None)
        cluster.sync_sites()
    cluster.sync_sites()
    exposed = [path for path in races if (local / path).stat().st_mode & 0o77]
    details = [(path, oct((remote / path).stat().st_mode), (remote / path).read_text()) for path in exposed[:4]]
    return Result(not exposed, f"{len(exposed)} of {len(races)} races are exposed, {late_count=}: {details}")


run_case(check_modes)
