#!/usr/bin/env python3
"""munich appends to `f` while austin saves it with a backup by `ln -f f f.bak; install new f`, which unlinks and creates `f`.
austin saves again after the merge.
Right outcome: the append survives in a suffixed link. Control: austin replaces `f` by `mv`."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

SAVE_SCRIPT = "echo new > new; ln -f f f.bak; " + ("mv new f" if IS_CONTROL else "install -m 644 new f")


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_text("old\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    run_command("sh", "-ec", "echo appended >> f", cwd=munich)
    run_command("sh", "-ec", SAVE_SCRIPT, cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    conflicts = run_command(BINARY, "conflicts", "list", austin, check=False).stdout[:60]
    run_command("sh", "-ec", SAVE_SCRIPT, cwd=austin)
    cluster.sync_sites()
    contents = {path.name: path.read_text() for path in sorted(munich.iterdir())}
    return Result(any("appended" in each for each in contents.values()), f"{conflicts=}; {contents}")


run_case(check_append)
