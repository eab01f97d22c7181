#!/usr/bin/env python3
"""A data shard of austin goes back in time by `node accept-loss`: one replica was down, one lost its disk, and one
never returns. It loses only writes of munich. Control: the second replica keeps its disk.
Right outcome: munich stays writable, and austin either has munich's writes or is the only site that is refused."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_refusal(work_directory: Path) -> Result:
    # The topology shard is on nodes 0 to 2, and the data shard on nodes 3 to 5.
    cluster = Cluster(work_directory, "--sites 2 --nodes 6 --shards 1 --wan none")
    munich = cluster.get_mount("munich")
    (munich / "edited").write_text("old")
    cluster.sync_sites()
    time.sleep(2)
    cluster.run_dev("node kill", "austin-3")
    for name in "edited", "created":
        (munich / name).write_text("new")
    cluster.sync_sites()
    cluster.kill_nodes(["austin-4", "austin-5"])
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_dev("node wipe", "austin-4")
    for node in "austin-3", "austin-4":
        cluster.run_dev("node start", node)
    assert wait_until(lambda: cluster.get_status()["sites"][0]["awaited_nodes"] == ["austin-5"], 30)
    cluster.run_admin("node accept-loss", "austin-5")
    for index in range(3):
        time.sleep(4)
        write = run_command("touch", munich / f"later-{index}", check=False)
    problems = cluster.get_status()["problems"]
    refused_sites = [site for each in problems if "refused as" in each["description"] for site in each["sites"]]
    is_replicated = (cluster.get_mount("austin") / "created").exists()
    return Result(
        write.returncode == 0 and refused_sites == ([] if is_replicated else ["austin"]),
        f"is_replicated={is_replicated}; refused_sites={refused_sites}; "
        f"fsck: status={cluster.run_admin('fsck', check=False).returncode}; "
        f"touch at munich: status={write.returncode} {write.stdout.split(':')[-1]}",
    )


run_case(check_refusal)
