#!/usr/bin/env python3
"""A user runs `conflicts resolve --keep this` on `notes.conflict-resolution.md`, as a loop over `*.conflict-*` would.
That name is no `NAME.conflict-SITE-ID`, and there never was a conflict. Control: the name is `notes.resolution.md`.
Right outcome: the command is refused, and the unrelated file `notes` keeps its content."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_resolution(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    path = mount / ("notes.resolution.md" if IS_CONTROL else "notes.conflict-resolution.md")
    path.write_text("guide")
    (mount / "notes").write_text("notes")
    resolution = run_command(BINARY, "conflicts", "resolve", path, "--keep", "this", check=False)
    content = (mount / "notes").read_text()
    return Result(content == "notes", f"resolve: status={resolution.returncode}; `notes` holds {content!r}")


run_case(check_resolution)
