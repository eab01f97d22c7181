#!/usr/bin/env python3
"""A user runs `sync` on their own file in a directory of mode 733 below a root of mode 711, and on another user's file of mode
600 in a public directory. Control: the root has mode 755, and the second file mode 644.
Right outcome: "any user can run it" with "a file ... on a mount", so both calls succeed."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

UID = 1001


def check_sync(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 2 --shards 2 --wan none").get_mount("austin")
    run_command("sh", "-ec", "mkdir -m 733 inbox; mkdir public; touch public/private", cwd=mount)
    run_as_user(UID, "touch", mount / "inbox/own")
    (mount / "public/private").chmod(0o644 if IS_CONTROL else 0o600)
    mount.chmod(0o755 if IS_CONTROL else 0o711)
    calls = [run_as_user(UID, BINARY, "sync", mount / name, check=False) for name in ("inbox/own", "public/private")]
    return Result(all(call.returncode == 0 for call in calls), str([(call.returncode, call.stdout[-60:]) for call in calls]))


run_case(check_sync, needs_root=True)
