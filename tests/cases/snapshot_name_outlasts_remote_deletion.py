#!/usr/bin/env python3
"""In a partition, austin and then munich create the snapshot `nightly`. Munich gets austin's through a third site, and lists its own
with a conflict suffix. Austin, which has not heard of that one, deletes its snapshot. Control: all sites merge before the deletion.
Right outcome: at every site, munich's snapshot has the name that was listed."""

import json
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def list_names(mount: Path) -> list[str]:
    return [each["name"] for each in json.loads(run_command(BINARY, "snapshot", "list", mount, "--json").stdout)]


def check_names(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = mounts = [cluster.get_mount(site) for site in ("austin", "munich", "bengaluru")]
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for mount in austin, munich:
        run_command(BINARY, "snapshot", "create", "nightly", mount)
    if not wait_until(lambda: list_names(bengaluru) == ["nightly"], 60):
        return Result(False, "the third site lacks austin's snapshot")
    cluster.run_dev("partition", "austin")
    if not wait_until(lambda: len(list_names(munich)) == 2, 60):
        return Result(False, "munich lacks austin's snapshot")
    listed_name = list_names(munich)[1]
    if IS_CONTROL:
        cluster.run_dev("heal")
        cluster.sync_sites()
    run_command(BINARY, "snapshot", "delete", "nightly", austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    names = [list_names(mount) for mount in mounts]
    return Result(names == [[listed_name]] * len(mounts), f"{listed_name=}, {names=}")


run_case(check_names)
