#!/usr/bin/env python3
"""A user keeps a conflict copy with `conflicts resolve --keep both --as new/`, or `--as new/.`, and that directory does not exist.
Right outcome: as with `mv`, the command fails and changes nothing. A directory can still be kept as `new/`."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command


def check_targets(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    (mount / "file.conflict-munich-1k3").write_text("copy")
    (mount / "directory.conflict-munich-1k3").mkdir()
    statuses = []
    for name, new_path in ("file", "new/"), ("file", "other/."), ("directory", "other/."), ("directory", "kept/"):
        arguments = ["conflicts", "resolve", f"{name}.conflict-munich-1k3", "--keep", "both", "--as", new_path]
        statuses.append(run_command(BINARY, *arguments, cwd=mount, check=False).returncode)
    names = sorted(path.name for path in mount.iterdir())
    return Result(statuses == [1, 1, 1, 0] and names == ["file.conflict-munich-1k3", "kept"], f"{statuses=}, {names=}")


run_case(check_targets)
