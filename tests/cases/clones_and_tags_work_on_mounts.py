#!/usr/bin/env python3
"""A user of austin clones a tree, tags it, and changes the source. A user of munich clones the tag.
Right outcome: each copy equals the source as it was, no file data crosses the link again, nobody can change the tag, no user gains
access, and bad arguments get an error that names the cause."""

import json
import os
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_as_user, run_case

OWNER_UID, OTHER_UID = 1001, 1002
SETUP_SCRIPT = """mkdir -p source/rtl; cd source; head -c 8M /dev/urandom > large; ln large rtl/link; ln -s large symlink
for index in $(seq 300); do echo $index > rtl/$index.v; done; mkfifo fifo; chmod 750 large; chmod 555 rtl"""
CHANGES = ["echo > large", "echo >> large", "touch large", "chmod 777 large", "rm large", "mv large a", "mkdir a", "touch a", "ln large ../../a"]


def describe_tree(top: Path) -> dict[Path, object]:
    def describe_file(path: Path) -> object:
        status = path.lstat()
        content = path.readlink() if path.is_symlink() else path.is_file() and hash(path.read_bytes())
        xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
        return status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, status.st_nlink, content, xattrs

    return {path.relative_to(top): describe_file(path) for path in [top, *top.rglob("*")]}


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")

    def run_pandofs(mount: Path, arguments: str, uid: int = OWNER_UID) -> tuple[int, str]:
        process = run_as_user(uid, BINARY, *arguments.split(), cwd=mount, check=False)
        return process.returncode, process.stdout

    def get_stored_bytes() -> int:
        return sum(node["data"]["stored_bytes"] for site in cluster.get_status()["sites"] for node in site["nodes"])

    run_as_user(OWNER_UID, "sh", "-ec", SETUP_SCRIPT, cwd=austin)
    os.setxattr(austin / "source/large", "user.origin", b"austin")
    cluster.sync_sites()
    expected, stored_bytes = describe_tree(austin / "source"), get_stored_bytes()
    assert not (austin / "clone").exists() and not (austin / ".tags").exists()
    report = json.loads(run_pandofs(austin, "clone source clone --json")[1])
    checks = {"is_reported": (report["file_count"], report["failures"]) == (303, [])}
    checks["is_cloned"] = describe_tree(austin / "clone") == expected
    tag = json.loads(run_pandofs(austin / "source", "tag create first . --json")[1])
    checks["has_source"] = (tag["name"], tag["source"]) == ("first", "/source")
    (austin / "source/large").write_text("changed")
    cluster.sync_sites()
    run_as_user(OWNER_UID, "mkdir", munich / "home")
    checks["clones_tag"] = run_pandofs(munich, "clone .tags/first home")[0] == 0
    cluster.sync_sites()
    copies = [mount / path for mount in (austin, munich) for path in ("clone", ".tags/first", "home/first")]
    checks["is_equal"] = all(describe_tree(path) == expected for path in copies)
    checks["shares_data"] = get_stored_bytes() < stored_bytes + MIB

    outputs = [
        run_as_user(uid, "sh", "-c", script, cwd=munich / ".tags/first", check=False).stdout
        for uid in (0, OWNER_UID) for script in CHANGES
    ]
    checks["is_immutable"] = all("Read-only file system" in output for output in outputs)
    verified = json.loads(run_pandofs(munich, "tag verify first --json")[1])
    checks["is_verified"] = verified["digest"] == tag["digest"] and [site["is_complete"] for site in verified["sites"]] == [True] * 2
    checks["is_listed"] = json.loads(run_pandofs(munich, "tag list --json", OTHER_UID)[1]) == [verified]
    checks["clone_is_writable"] = run_as_user(OWNER_UID, "sh", "-c", "echo > home/first/large", cwd=munich, check=False).returncode == 0

    refusals = [
        ("clone absent a", OWNER_UID, 2, "does not exist"),
        ("clone source absent/a", OWNER_UID, 2, "does not exist"),
        ("clone source/large absent/", OWNER_UID, 2, "is not a directory"),
        ("clone source/large clone/large", OWNER_UID, 1, "overwrites nothing"),
        ("clone source source/rtl/a", OWNER_UID, 2, "is inside"),
        (f"clone source {munich}/a", OWNER_UID, 2, "not on the same mount"),
        (f"clone {cluster.directory}/mounts {cluster.directory}/a", OWNER_UID, 2, "not on a mount"),
        ("clone source .tags/a", OWNER_UID, 1, "immutable"),
        ("clone clone/large a", OTHER_UID, 1, "permission denied"),
        ("tag create second clone", OTHER_UID, 1, "permission denied"),
        ("tag create first source", OWNER_UID, 1, "already exists"),
        ("tag create a/b source", OWNER_UID, 2, "expected 1 to"),
        ("tag create second source/large", OWNER_UID, 2, "is not a directory"),
        ("tag verify absent", OWNER_UID, 1, "no tag named"),
        ("tag delete first", OTHER_UID, 1, "only root and the user"),
    ]
    results = [(run_pandofs(austin, arguments, uid), status, cause) for arguments, uid, status, cause in refusals]
    wrong_errors = [result for result, status, cause in results if result[0] != status or cause not in result[1]]
    checks["is_deleted"] = run_pandofs(munich, "tag delete first")[0] == 0
    cluster.sync_sites()
    checks["leaves_nothing"] = not os.listdir(austin / ".tags") and sorted(os.listdir(austin)) == [".tags", "clone", "home", "source"]
    cluster.run_admin("fsck")
    return Result(all(checks.values()) and not wrong_errors, f"{checks}, {wrong_errors=}, {set(outputs)=}")


run_case(check_copies, needs_root=True)
