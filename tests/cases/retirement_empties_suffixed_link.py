#!/usr/bin/env python3
"""Races give files a name with a conflict suffix. Each has a hard link in the same directory. austin replaces the suffixed names, and is lost before the
new data has arrived. Control: the files have no further link. Right outcome: the retirement gives each suffixed name its earlier content."""

import itertools
import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until
from site_loss import retire_austin

RACES = ("name_clash", "equal_links", "concurrent_writes")
METHODS = ("recreate", "rename_over")


def run_race(race: str, directory: Path) -> None:
    if race == "equal_links" and not IS_CONTROL:
        os.link(directory / "base", directory / "file")
        return
    path = directory / ("base" if race == "concurrent_writes" else "file")
    path.write_bytes(os.urandom(20_000))
    if race == "name_clash" and not IS_CONTROL:
        os.link(path, directory / f"link-{path.stat().st_ino}")


def check_fallbacks(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    directories = {f"{race}-{method}": (race, method) for race, method in itertools.product(RACES, METHODS)}
    for name in directories:
        (austin / name).mkdir()
        (austin / name / "base").write_bytes(os.urandom(20_000))
        if not IS_CONTROL:
            os.link(austin / name / "base", austin / name / "link")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for mount, (name, (race, _)) in itertools.product((austin, munich), directories.items()):
        run_race(race, mount / name)
    cluster.run_dev("heal")
    cluster.sync_sites()
    paths = {name: min((austin / name).glob("*.conflict-*")).relative_to(austin) for name in directories}
    contents = {path: (austin / path).read_bytes() for path in paths.values()}
    for name, path in paths.items():
        is_recreated = directories[name][1] == "recreate"
        if is_recreated:
            (austin / path).unlink()
        output = austin / (path if is_recreated else f"{name}/temporary")
        output.write_bytes(os.urandom(16 * MIB))
        output.rename(austin / path)
    (austin / "done").touch()
    assert wait_until((munich / "done").exists, 60), "munich has not merged the replacements"
    output = retire_austin(cluster)
    wrong_paths = [str(path) for path, content in contents.items() if (munich / path).read_bytes() != content]
    return Result(not wrong_paths, f"{wrong_paths=}; site retire: {output}")


run_case(check_fallbacks)
