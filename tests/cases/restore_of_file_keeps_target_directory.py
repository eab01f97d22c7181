#!/usr/bin/env python3
"""A user restores a file with `--to DIRECTORY/`, as with `cp`, and restores a file whose path is now a directory. Neither has `--delete`.
Right outcome: the files in both directories stay. The command may refuse, or put the file into the directory of `--to`."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command


def check_directories(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    for name in ("notes", "results"):
        (mount / name).write_text("old")
    run_command(BINARY, "snapshot", "create", "first", mount)
    (mount / "results").unlink()
    expected_files = [mount / "home/thesis", mount / "results/run-1"]
    for path in expected_files:
        path.parent.mkdir()
        path.write_text("new")
    outputs = [
        run_command(BINARY, "snapshot", "restore", *arguments, "--from", "first", cwd=mount, check=False).stdout
        for arguments in (["notes", "--to", "home/"], ["results"])
    ]
    deleted_paths = [str(path.relative_to(mount)) for path in expected_files if not path.exists()]
    return Result(not deleted_paths, f"{deleted_paths=}, {outputs=}")


run_case(check_directories)
