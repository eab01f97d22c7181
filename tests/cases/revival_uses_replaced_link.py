#!/usr/bin/env python3
"""A writer removes two public links and writes to the private one. A racing site removes that link and renames a file
over a public one. The write returns in the public directory.
Control: the racing site runs `rm private/f`.
Right outcome: the file returns in the private directory."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OWNER_UID, OTHER_UID = 1001, 1002


def check_revival(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")

    def run_script(mount: Path, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=mount)

    run_script(austin, "mkdir public; mkdir -m 700 private")
    run_script(austin, "echo old > private/f; ln private/f public/f; ln private/f public/g")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    run_script(austin, "rm public/f public/g; echo confidential > private/f")
    run_script(munich, "rm private/f" if IS_CONTROL else "rm private/f; echo new > t; mv t public/f")
    cluster.run_dev("heal")
    cluster.sync_sites()
    paths = [path for path in munich.rglob("*") if path.is_file() and "confidential" in path.read_text()]
    exposed = [path for path in paths if "confidential" in run_as_user(OTHER_UID, "cat", path, check=False).stdout]
    format_paths = lambda paths: sorted(str(path.relative_to(munich)) for path in paths)
    return Result(len(paths) == 1 and not exposed, f"files: {format_paths(paths)}; uid {OTHER_UID} reads {format_paths(exposed)}")


run_case(check_revival, needs_root=True)
