#!/usr/bin/env python3
"""Both sites are backed up while stopped. austin then gets a node, which takes over replicas, and another file. All nodes are restored
by `pandofs restore`, as the runbook says. The added node has no backup, and keeps its disk. Control: that disk is emptied.
Right outcome: the added node and a client of the old cluster are refused. Both sites have exactly the file of the backup, and exchange new ones."""

import os
import shutil
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_restore(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    nodes, backup = list(cluster.get_node_pids()), work_directory / "backup"
    (austin / "file").write_text("saved" * 100_000)
    cluster.run_admin("certificate issue", "--role", "client", "lost-laptop")
    cluster.run_admin("certificate revoke", "lost-laptop")
    cluster.sync_sites()
    cluster.run_dev("down")
    run_command("cp", "-a", "--sparse=always", cluster.directory / "data", backup)
    cluster.run_dev("up")
    cluster.run_dev("node add", "austin")
    cluster.run_admin("node drain", "austin-2", "--timeout", 50)
    (austin / "later").write_text("later")
    cluster.sync_sites()
    cluster.run_dev("down")

    for node in nodes:
        shutil.rmtree(cluster.directory / "data" / node)
        (backup / node).rename(cluster.directory / "data" / node)
    assert "is not from `pandofs restore cluster`" in cluster.run_admin("restore node", nodes[0], check=False).stdout
    old_directory, new_directory = work_directory / "old", work_directory / "new"
    cluster.run_admin("restore cluster", "--to", new_directory)
    old_directory.mkdir()
    (cluster.directory / "certificates").rename(old_directory / "certificates")
    (new_directory / "certificates").rename(cluster.directory / "certificates")
    cluster.run_admin("restore node", *nodes)
    is_node_refused = IS_CONTROL or "belongs to cluster" in cluster.run_admin("server", "--node", "austin-3", check=False, timeout=20).stdout
    shutil.rmtree(cluster.directory / "data/austin-3")
    cluster.run_dev("up")

    shutil.copy(cluster.directory / "cluster.toml", old_directory)
    is_client_refused = run_command(BINARY, "sync", "--cluster", old_directory, "--timeout", 3, check=False).returncode == 1
    has_backup = all(os.listdir(mount) == ["file"] and (mount / "file").read_text() == "saved" * 100_000 for mount in (austin, munich))
    (austin / "new").write_text("new" * 100_000)
    (munich / "other").write_text("other" * 100_000)
    cluster.sync_sites()
    cluster.run_admin("fsck")
    has_new_files = (munich / "new").read_text() == "new" * 100_000 and (austin / "other").read_text() == "other" * 100_000
    return Result(
        is_node_refused and is_client_refused and has_backup and has_new_files,
        f"{is_node_refused=}, {is_client_refused=}, {has_backup=}, {has_new_files=}",
    )


run_case(check_restore)
