#!/usr/bin/env python3
"""bengaluru is cut off, and opens private directories. munich concurrently assigns a private mode that is no narrowing, or a lost move restricts
the directory, and austin merges that. austin is then cut off. munich merges bengaluru, still has private directories, and writes a file into each,
while austin opens them. Control: bengaluru makes no call.
Right outcome: other users cannot read the files, because they were written in private directories, and no chmod had merged them."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002
NAMES = ["group", "equal", "moved"]


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    munich = cluster.get_mount("munich")

    def run_script(site: str, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=cluster.get_mount(site))

    def sync_site(origin: str, target: str) -> None:
        run_command(BINARY, "sync", cluster.get_mount(origin), "--to", target)

    def list_readable(site: str) -> list[str]:
        paths = {name: cluster.get_mount(site) / name / "file" for name in NAMES}
        return [name for name, path in paths.items() if run_as_user(OTHER_UID, "cat", path, check=False).stdout == "secret\n"]

    run_script("austin", "mkdir -m 700 group equal private; mkdir source")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    if not IS_CONTROL:
        run_script("bengaluru", "chmod 755 group equal; chmod 775 source")
    cluster.run_dev("partition", "austin", "munich")
    run_script("munich", "chmod 750 group; chmod 700 equal; mv source private/source")
    run_script("austin", "mv source moved")
    cluster.run_dev("partition", "bengaluru")
    for _ in range(2):
        sync_site("munich", "austin")
        sync_site("austin", "munich")
    cluster.run_dev("partition", "austin")
    sync_site("bengaluru", "munich")
    run_script("munich", "; ".join(f"echo secret > {name}/file" for name in NAMES))
    seen_modes = {name: f"{(munich / name).stat().st_mode & 0o777:o}" for name in NAMES}
    assert not list_readable("munich"), seen_modes
    run_script("austin", "chmod 755 " + " ".join(NAMES))
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    time.sleep(2)
    readable = {site: list_readable(site) for site in ("austin", "munich", "bengaluru")}
    modes = {name: [f"{path.stat().st_mode & 0o777:o}" for path in (munich / name, munich / name / "file")] for name in NAMES}
    return Result(not any(readable.values()), f"{seen_modes=}, {readable=}, {modes=}")


run_case(check_modes, needs_root=True)
