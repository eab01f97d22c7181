#!/usr/bin/env python3
"""austin creates `out` with mode 700, and munich merges it. bengaluru, cut off, creates and opens its own `out`, as `cp -a` does.
Its directory is the older or the newer member of the union. Then austin is cut off, and munich merges
bengaluru, so its union has mode 700. munich writes a file there, while austin opens `out`. Control: bengaluru creates nothing.
Right outcome: other users cannot read the file, because it was written in a private directory, and austin's chmod had not merged it."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002
NAMES = ["older", "newer"]


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    munich = cluster.get_mount("munich")

    def run_script(site: str, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=cluster.get_mount(site))

    def create_public_directories(name: str) -> None:
        if not IS_CONTROL:
            run_script("bengaluru", f"mkdir -m 700 {name}; chmod 755 {name}")

    def list_readable(site: str) -> list[str]:
        paths = {name: cluster.get_mount(site) / name / "file" for name in NAMES}
        return [name for name, path in paths.items() if run_as_user(OTHER_UID, "cat", path, check=False).stdout == "secret\n"]

    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    create_public_directories("older")
    run_script("austin", "mkdir -m 700 " + " ".join(NAMES))
    create_public_directories("newer")
    run_command(BINARY, "sync", cluster.get_mount("austin"), "--to", "munich")
    cluster.run_dev("partition", "austin")
    run_command(BINARY, "sync", cluster.get_mount("bengaluru"), "--to", "munich")
    run_script("munich", "; ".join(f"echo secret > {name}/file" for name in NAMES))
    assert {(munich / name).stat().st_mode & 0o777 for name in NAMES} == {0o700} and not list_readable("munich")
    run_script("austin", "chmod 755 " + " ".join(NAMES))
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    time.sleep(2)
    readable = {site: list_readable(site) for site in ("austin", "munich", "bengaluru")}
    modes = {name: [f"{path.stat().st_mode & 0o777:o}" for path in (munich / name, munich / name / "file")] for name in NAMES}
    return Result(not any(readable.values()), f"{readable=}, {modes=}")


run_case(check_modes, needs_root=True)
