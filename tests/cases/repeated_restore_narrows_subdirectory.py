#!/usr/bin/env python3
"""A deleted private tree is restored. One file is then overwritten, and the same `restore` is repeated. No user runs `chmod` after the
snapshot, and the top directory is never open to others. Control: only the content of the top directory was deleted.
Right outcome: the tree has the modes of the snapshot."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_modes(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    script = f"""
        mkdir -m 750 home; mkdir -p home/src/lib; echo good > home/src/lib/file
        "$0" snapshot create first
        rm -r {'home/src' if IS_CONTROL else 'home'}
        "$0" snapshot restore home --from first
        echo bad > home/src/lib/file
        "$0" snapshot restore home --from first"""
    run_command("sh", "-ec", script, BINARY, cwd=mount)
    actual, expected = (
        sorted(run_command("find", "home", "-printf", "%p=%m ", cwd=top).stdout.split())
        for top in (mount, mount / ".snapshot/first")
    )
    return Result(actual == expected, f"{actual=}, {expected=}")


run_case(check_modes)
