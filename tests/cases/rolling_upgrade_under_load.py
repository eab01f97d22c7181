#!/usr/bin/env python3
"""Three sites run PANDOFS_PREVIOUS, which is 0.4.0. Each keeps saving files of its own and racing the others for shared names, through its old
mount. bengaluru is cut off, so all have an unmerged backlog, and returns when a third of the nodes are left. The nodes are upgraded one at a time.
Control: all nodes run the present release from the start.
Right outcome: no call fails, each site saves files after each restart, and all end with identical trees that have those files."""

import contextlib
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import common
import previous_release
from common import BINARY, Result, run_case, run_command, wait_until

common.CASE_TIMEOUT_SECONDS = 600
SITES = "austin", "munich", "bengaluru"
FILES_PER_RESTART = 20


def read_tree(mount: Path) -> dict[str, tuple[int, str | None]]:
    return {str(path.relative_to(mount)): (path.stat().st_mode, path.read_text() if path.is_file() else None) for path in mount.rglob("*")}


def check_upgrade(work_directory: Path) -> Result:
    saved_names: dict[str, list[str]] = {site: [] for site in SITES}
    is_finished = threading.Event()

    def save_files(site: str, mount: Path) -> None:
        for index in itertools.takewhile(lambda _: not is_finished.wait(0.01), itertools.count()):
            name = f"shared-{index // 10}/{site}-{index}"
            with contextlib.suppress(FileExistsError):
                (mount / name).parent.mkdir()
            for target in name, f"shared-{index // 10}/clash-{index}":
                with open(mount / f"{name}.new", "w") as file:
                    file.write(name)
                    file.flush()
                    os.fsync(file.fileno())
                (mount / f"{name}.new").rename(mount / target)
            saved_names[site].append(name)

    def wait_for_saves() -> bool:
        counts = {site: len(names) + FILES_PER_RESTART for site, names in saved_names.items()}
        return wait_until(lambda: all(len(saved_names[site]) >= counts[site] for site in SITES), 60)

    with previous_release.run_previous_release(work_directory, "--sites 3 --shards 2") as cluster:
        cluster.sync_sites()
        cluster.run_dev("partition", "bengaluru")
        with ThreadPoolExecutor(len(SITES)) as executor:
            writers = [executor.submit(save_files, site, cluster.get_mount(site)) for site in SITES]
            try:
                for index, site in itertools.product(range(3), SITES):
                    if not wait_for_saves():
                        return Result(False, f"a site has stopped before {site}-{index}: {[each.exception() for each in writers if each.done()]}")
                    if (index, site) == (2, SITES[0]):
                        cluster.run_dev("heal")
                    cluster.run_admin("node ok-to-stop", f"{site}-{index}", "--timeout", 50)
                    cluster.stop_node(f"{site}-{index}")
                    run_command(BINARY, "dev", "node", "start", cluster.directory, f"{site}-{index}")
                assert wait_until(lambda: len(list(cluster.directory.glob("data/*/protocol-*"))) == 9, 60), "the protocol gate is closed"
                assert wait_for_saves(), "a site has stopped after the upgrade"
            finally:
                is_finished.set()
        errors = [writer.exception() for writer in writers if writer.exception()]
        cluster.sync_sites(120)
        trees = [read_tree(cluster.get_mount(site)) for site in SITES]
        lost_names = [name for names in saved_names.values() for name in names if trees[0].get(name, (0, None))[1] != name]
        are_identical, is_valid = trees[0] == trees[1] == trees[2], cluster.run_admin("fsck", check=False).returncode == 0
    summary = f"{len(trees[0])} entries, {errors=}, {lost_names[:3]=}, {are_identical=}, {is_valid=}"
    return Result(not errors and not lost_names and are_identical and is_valid, summary)


run_case(check_upgrade)
