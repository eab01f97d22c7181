#!/usr/bin/env python3
"""In a site of nine, another program fills the disk of austin-4 completely, and austin-7 dies, so two moves have no quorum. austin-0 cannot
write file data (disk-faults.c), and austin-8 then dies too. dead_node_seconds is 5. Control: the disk of austin-0 works.
Right outcome: the four shards on austin-0, austin-6 and austin-8, which have a quorum, are rebuilt within 70 s."""

import os
import re
import subprocess
import time
from pathlib import Path

from common import (
    IS_CONTROL,
    MIB,
    Result,
    limit_disks,
    run_case,
    run_command,
    start_cluster_with_disk_faults,
    wait_until,
)

FULL_INDEX, FIRST_DEAD_INDEX, SECOND_DEAD_INDEX = 4, 7, 8
SHARDS_WITH_QUORUM = ["13", "16", "19", "22"]


def check_rebuild(work_directory: Path) -> Result:
    cluster = start_cluster_with_disk_faults(work_directory, "--sites 1 --nodes 9 --shards 24")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    # `limit_disks` restarts the nodes with this environment.
    os.environ.update(FAULT_DIRECTORY=str(work_directory), LD_PRELOAD=str(work_directory / "disk-faults.so"))
    limit_disks(cluster, "austin")
    for index in set(range(9)) - {FULL_INDEX}:
        run_command("mount", "-o", "remount,size=1G", cluster.directory / "data" / f"austin-{index}")

    def list_changed_placements() -> dict[str, tuple[str, str]]:
        """Returns the nodes and the move of each shard that has had a move."""
        lines = sorted(line for path in (cluster.directory / "logs").glob("austin*") for line in path.read_text().splitlines())
        return {shard: (nodes, move) for shard, nodes, move in re.findall(r"(\S+) is on nodes \[(.*)\], with the move (.*)", "\n".join(lines))}

    def are_shards_rebuilt() -> bool:
        placements = list_changed_placements()
        return all(shard in placements and str(SECOND_DEAD_INDEX) not in placements[shard][0] for shard in SHARDS_WITH_QUORUM)

    mount = cluster.get_mount("austin")
    (work_directory / "fail_segments").write_text("0" if IS_CONTROL else "1")
    (mount / "data").write_bytes(os.urandom(32 * MIB))
    for index in range(48):
        (mount / f"d{index}").mkdir()
    for index in range(48):
        script = f"while :; do ln -sf {'y' * 4000} d{index}/link || sleep 0.5; sleep 0.05; done"
        subprocess.Popen(["sh", "-c", script], cwd=mount, stderr=subprocess.DEVNULL)
    time.sleep(1)
    full_directory = cluster.directory / "data" / f"austin-{FULL_INDEX}"
    subprocess.Popen(["sh", "-c", "while :; do cat /dev/zero >> other; sleep 0.2; done"], cwd=full_directory, stderr=subprocess.DEVNULL)
    time.sleep(30)
    cluster.run_dev("node kill", f"austin-{FIRST_DEAD_INDEX}")
    time.sleep(20)
    cluster.run_dev("node kill", f"austin-{SECOND_DEAD_INDEX}")
    is_rebuilt = wait_until(are_shards_rebuilt, 70)
    states = [node["state"] for node in cluster.get_status()["sites"][0]["nodes"]]
    return Result(is_rebuilt, f"{states=}; changed placements: {list_changed_placements()}")


run_case(check_rebuild, commands=["gcc"], needs_root=True)
