#!/usr/bin/env python3
"""After a snapshot, a user makes files and a directory private, and then deletes, replaces or renames them in several ways. Others stay
public through the same steps. The user then tags, clones and restores the earlier state to other paths.
Right outcome: in the snapshot and in each copy, another user can read exactly the files that have stayed public."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002
# Each runs in a directory with the file `f`.
SCRIPTS = {
    "deleted": "$chmod f; rm f",
    "replaced": "$chmod f; sed -i 1p f",
    "saved": "sed -i 1p f; $chmod f",
    "saved-deleted": "sed -i 1p f; sed -i 1p f; $chmod f; rm f",
    "saved-renamed": "sed -i 1p f; mv f g; $chmod g",
    "renamed-saved": "mv f g; sed -i 1p g; $chmod g",
    "saved-renamed-saved": "sed -i 1p f; mv f g; sed -i 1p g; $chmod g",
    "backup": "mv f f~; cp f~ f; rm f~; $chmod f; rm f",
    "moved-in": "cp f ../new; mv ../new f; $chmod f; rm f",
    "tree-deleted": 'sed -i 1p f; $chmod f; rm -r "$PWD"',
    "directory": '$chmod .; rm -r "$PWD"',
}


def check_privacy(work_directory: Path) -> Result:
    shared = Cluster(work_directory, "--sites 1 --shards 4").get_mount("austin") / "shared"
    run_command("mkdir", "-m", "1777", shared)
    names = [f"{access}-{name}" for access in ("public", "private") for name in SCRIPTS]
    run_as_user(OWNER_UID, "sh", "-ec", "for name; do mkdir -p project/$name; echo secret > project/$name/f; done", "sh", *names, cwd=shared)
    run_as_user(OWNER_UID, BINARY, "snapshot", "create", "first", cwd=shared)
    for name in names:
        access, script_name = name.split("-", 1)
        chmod = "chmod go-rx" if access == "private" else "chmod go+r"
        run_as_user(OWNER_UID, "sh", "-ec", f"chmod='{chmod}'; {SCRIPTS[script_name]}", cwd=shared / "project" / name)
    source = ".snapshot/first/project"
    for command in f"tag create release {source}", f"clone {source} cloned", "snapshot restore project --from first --to restored":
        run_as_user(OWNER_UID, BINARY, *command.split(), cwd=shared)
    wrong_paths = []
    for path, name in ((f"{top}/{name}/f", name) for top in (source, "../.tags/release", "cloned", "restored") for name in names):
        if ("secret" in run_as_user(OTHER_UID, "cat", path, cwd=shared, check=False).stdout) != name.startswith("public"):
            wrong_paths.append(path)
    return Result(not wrong_paths, f"{wrong_paths=}")


run_case(check_privacy, needs_root=True)
