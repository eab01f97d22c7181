#!/usr/bin/env python3
"""During a partition, austin writes a tree, takes a snapshot and deletes the tree. A node of munich is then wiped.
Right outcome: munich shows and restores the tree exactly, `diff` names later changes, a snapshot takes no writes, and a user gains
no access through it."""

import errno
import json
import os
import shutil
import time
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_as_user, run_case, run_command

FILE_COUNT = int(os.environ.get("FILE_COUNT", "300"))


def describe_tree(top: Path) -> dict[Path, object]:
    def describe_file(path: Path) -> object:
        status = path.lstat()
        content = path.readlink() if path.is_symlink() else path.is_file() and hash(path.read_bytes())
        xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
        return status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, status.st_nlink, content, xattrs

    return {path.relative_to(top): describe_file(path) for path in [top, *top.rglob("*")]}


def create_tree(top: Path) -> None:
    (top / "many").mkdir(parents=True)
    for index in range(FILE_COUNT):
        (top / "many" / str(index)).write_text(str(index))
    (top / "large").write_bytes(os.urandom(3 * MIB))
    (top / "many/link").hardlink_to(top / "large")
    (top / "symlink").symlink_to("large")
    for path in (top / "large", top / "many"):
        os.setxattr(path, "user.origin", b"austin")
        os.chown(path, 1000, 1001)
        path.chmod(0o750)


def check_snapshots(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin", "munich")
    create_tree(austin / "tree")
    (austin / "private/moved").mkdir(parents=True)
    (austin / "private").chmod(0o700)
    names = ["public", "restricted", "private/moved/secret"]
    for name in names:
        (austin / name).write_text(name)
        (austin / name).chmod(0o644)
    expected, start_time = describe_tree(austin / "tree"), time.monotonic()
    run_command(BINARY, "snapshot", "create", "first", cwd=austin)
    create_seconds = time.monotonic() - start_time
    shutil.rmtree(austin / "tree")
    (austin / "restricted").chmod(0o600)
    for name in names:
        (austin / name).unlink()
    (austin / "private/moved").rename(austin / "moved")
    cluster.run_dev("heal")
    cluster.sync_sites()
    for command in ("kill", "wipe", "start"):
        cluster.run_dev(f"node {command}", "munich-0")

    tree, snapshot = munich / "tree", munich / ".snapshot/first"
    checks = {"is_hidden": sorted(os.listdir(munich)) == ["moved", "private"]}
    checks["is_listed"] = os.listdir(munich / ".snapshot") == ["first"]
    checks["is_equal"] = describe_tree(snapshot / "tree") == expected
    start_time = time.monotonic()
    run_command(BINARY, "snapshot", "restore", tree, "--from", "first")
    restore_seconds = time.monotonic() - start_time
    checks["is_restored"] = describe_tree(tree) == expected
    paths = [snapshot / "public", snapshot / "restricted", munich / "moved/.snapshot/first/secret"]
    outputs = [run_as_user(1000, "cat", path, check=False).stdout.split(": ")[-1].strip() for path in paths]
    checks["grants_no_access"] = outputs == ["public", "Permission denied", "Permission denied"]
    checks["is_open_to_root"] = [path.read_text() for path in paths] == names
    checks["is_read_only"] = "Read-only" in run_command("touch", snapshot / "public", check=False).stdout

    run_command(BINARY, "snapshot", "create", "second", munich)
    (tree / "many/0").write_text("changed")
    (tree / "many/1").unlink()
    (tree / "many/2").chmod(0o400)
    (tree / "many/3").rename(tree / "renamed")
    (tree / "new").mkdir()
    changes = json.loads(run_command(BINARY, "snapshot", "diff", tree, "second", "--json").stdout)
    expected_changes = {"0": "modified", "1": "deleted", "2": "attributes", "renamed": "renamed", "new": "created"}
    checks["has_diff"] = {Path(change["path"]).name: change["change"] for change in changes} == expected_changes
    run_command(BINARY, "snapshot", "restore", tree, "--from", "first", "--delete")
    checks["is_reverted"] = describe_tree(tree) == expected

    refused = [("create", "first"), ("create", "a/b"), ("delete", "absent")]
    statuses = [run_command(BINARY, "snapshot", *arguments, munich, check=False).returncode for arguments in refused]
    checks["refuses_bad_names"] = statuses == [1, 2, 1]
    descriptor = os.open(snapshot, os.O_RDONLY)
    run_command(BINARY, "snapshot", "delete", "first", munich)
    try:
        checks["is_stale"] = not os.stat("public", dir_fd=descriptor)
    except OSError as error:
        checks["is_stale"] = error.errno == errno.ESTALE
    os.close(descriptor)
    cluster.sync_sites()
    checks["is_deleted"] = {"first", "second"} & set(os.listdir(austin / ".snapshot")) == {"second"}
    cluster.run_admin("fsck")
    return Result(all(checks.values()), f"{checks}, {outputs=}, {create_seconds=:.2f}, {restore_seconds=:.2f}")


run_case(check_snapshots, needs_root=True)
