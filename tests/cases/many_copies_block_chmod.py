#!/usr/bin/env python3
"""A file has 130,000 bytes of extended attributes, which is within the limit. Five sites overwrite it concurrently until
it has 420 conflict copies. After convergence, austin renames the file, and runs `chmod 600` on it.
Control: no extended attributes.
Right outcome: conflicts block nothing, so the `chmod` succeeds and the sites converge."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

SITES = ("austin", "munich", "bengaluru", "hsinchu", "sydney")
COPY_COUNT = 420


def write_versions(path: Path) -> None:
    deadline = time.monotonic() + 100
    while len(os.listdir(path.parent)) <= COPY_COUNT and time.monotonic() < deadline:
        with open(path, "r+b") as file:
            file.write(os.urandom(16))
        time.sleep(0.2 - time.time() % 0.2)


def check_chmod(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 5 --shards 2 --wan none")
    path = cluster.get_mount("austin") / "f"
    path.write_text("base")
    for name in () if IS_CONTROL else ("user.first", "user.second"):
        os.setxattr(path, name, os.urandom(65_000))
    cluster.sync_sites()
    with ThreadPoolExecutor(len(SITES)) as pool:
        list(pool.map(write_versions, [cluster.get_mount(site) / "f" for site in SITES]))
    cluster.sync_sites()
    path = path.rename(path.with_name("moved"))
    cluster.sync_sites()
    copy_count, errors, start = len(os.listdir(path.parent)) - 1, [], time.monotonic()
    for _ in range(2):
        try:
            path.chmod(0o600)
            break
        except OSError as error:
            errors.append(error.strerror)
    seconds, is_synced = time.monotonic() - start, cluster.sync_sites(30, check=False)
    return Result(
        not errors and is_synced,
        f"copy_count={copy_count}; errors of `chmod` in {seconds:.1f} s: {errors}; is_synced={is_synced}; "
        f"verdict={cluster.get_status()['verdict']}",
    )


run_case(check_chmod)
