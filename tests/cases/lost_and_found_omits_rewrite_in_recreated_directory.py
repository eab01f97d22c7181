#!/usr/bin/env python3
"""Files are at both sites. Jobs at munich have started to rewrite them, mostly after `rm -r out; mkdir out`, and only the headers
have reached austin when munich is lost. The fragment is then renamed or removed. Control: only the rewrites.
Right outcome: the earlier content of each, which austin holds, is in some file after the retirement."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

# The script at munich, and the one at austin after the loss.
SCRIPTS = {
    "recreated_then_directory_renamed": ("rm -r out; mkdir out; echo header > out/f; mv out running", ""),
    "recreated_then_file_renamed": ("rm -r out; mkdir out; echo header > out/f; mv out/f out/f.part", ""),
    "recreated_then_file_renamed_by_survivor": ("rm -r out; mkdir out; echo header > out/f", "mv out/f out/f.broken"),
    "recreated_then_directory_renamed_by_survivor": ("rm -r out; mkdir out; echo header > out/f", "mv out out.broken"),
    "fragment_removed_by_survivor": ("echo header > out/f", "rm out/f"),
    "recreated_only": ("rm -r out; mkdir out; echo header > out/f", ""),
}


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    expected = {name: os.urandom(100_000) for name in SCRIPTS}
    for name, content in expected.items():
        (munich / name / "out").mkdir(parents=True)
        (munich / name / "out/f").write_bytes(content)
    cluster.sync_sites()
    for name, (script, _) in SCRIPTS.items():
        run_command("sh", "-ec", "echo header > out/f" if IS_CONTROL else script, cwd=munich / name)
    (munich / "marker").touch()
    assert wait_until((austin / "marker").exists, 30), "the marker did not reach austin"
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    for name, (_, script) in SCRIPTS.items():
        run_command("sh", "-ec", "" if IS_CONTROL else script, cwd=austin / name)
    output = cluster.run_admin("site retire", "munich").stdout
    contents = [path.read_bytes() for path in austin.rglob("*") if path.is_file()]
    missing = [name for name, content in expected.items() if content not in contents]
    return Result(not missing, f"missing: {missing}; site retire printed: {output}")


run_case(check_retirement)
