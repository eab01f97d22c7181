#!/usr/bin/env python3
"""A file has the links public/f and private/f. munich removes public/f, and then writes a secret to private/f, whose directory has mode 700.
austin has removed private/f before, without seeing either call.
Right outcome: the edit revives private/f, and other users cannot read it. Control: austin's unlink is the newer one."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command(
        "sh", "-ec", "mkdir public; mkdir -m 700 private; echo old > private/f; ln private/f public/f", cwd=austin
    )
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    calls = [(austin, "rm private/f"), (munich, "rm public/f; echo secret > private/f")]
    for mount, script in reversed(calls) if IS_CONTROL else calls:
        run_command("sh", "-ec", script + "; sleep 0.2", cwd=mount)
    cluster.run_dev("heal")
    cluster.sync_sites()
    readable = run_as_user(2000, "grep", "-rs", "secret", ".", cwd=munich, check=False).stdout
    files = run_command("find", "-type", "f", cwd=munich).stdout.split()
    return Result(not readable, f"{files=}; uid 2000 reads {readable!r}")


run_case(check_access, needs_root=True)
