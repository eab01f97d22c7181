#!/usr/bin/env python3
"""austin is cut off. austin and munich both open a private directory. munich then writes a file into what is an open directory there.
Variants: munich runs the chmod itself, or has merged the chmod or the move of bengaluru. Control: austin makes no call.
Right outcome: each file keeps mode 644, because its site saw no private directory above it."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID = 1001


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")

    def run_script(site: str, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=cluster.get_mount(site))

    run_script("austin", "mkdir -m 700 own third private; mkdir private/moved")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    if not IS_CONTROL:
        run_script("austin", "chmod 755 own third; mv private/moved moved")
    run_script("bengaluru", "chmod 755 third; mv private/moved moved")
    run_command(BINARY, "sync", cluster.get_mount("bengaluru"), "--to", "munich")
    run_script("munich", "chmod 755 own; for name in own third moved; do echo public > $name/file; done")
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    modes = {name: oct((cluster.get_mount("munich") / name / "file").stat().st_mode & 0o777) for name in ("own", "third", "moved")}
    return Result(set(modes.values()) == {"0o644"}, f"{modes=}")


run_case(check_modes, needs_root=True)
