#!/usr/bin/env python3
"""`conflicts resolve --merge` merges two trees of 60 levels, under a limit of 32 descriptors. Each level has files of its own, and a
further common directory.
Right outcome: the command succeeds, and one tree has all files."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command

LEVEL_COUNT = 60


def check_merge(work_directory: Path) -> Result:
    mount, expected = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin"), set()
    for top in "tree", "tree.conflict-munich-1k3":
        for level in range(LEVEL_COUNT):
            for path in Path("d/" * level, top), Path("d/" * level, "leaf", top):
                (mount / top / path).parent.mkdir(parents=True, exist_ok=True)
                (mount / top / path).touch()
                expected.add(f"./tree/{path}")
    script = 'ulimit -n 32; "$0" conflicts resolve tree.conflict-munich-1k3 --merge'
    merge = run_command("sh", "-ec", script, BINARY, cwd=mount, check=False, timeout=150)
    paths = set(run_command("find", ".", "-type", "f", cwd=mount).stdout.split())
    is_merged = paths == expected and not (mount / "tree.conflict-munich-1k3").exists()
    return Result(merge.returncode == 0 and is_merged, f"{is_merged=}, status {merge.returncode}: {merge.stdout[-200:]}")


run_case(check_merge)
