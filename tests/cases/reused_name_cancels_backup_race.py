#!/usr/bin/env python3
"""bengaluru is cut off throughout. munich publishes `f` by a rename of `f.tmp`, and austin receives that. munich is then cut off too,
and appends a line to `f`. austin saves `f` with a backup, and then saves it by rename of its own `f.tmp`. After convergence, austin
saves with a backup once more. Control: austin's temporary file has another name.
Right outcome: munich's line is still in some file, because it has raced the first save."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

LINE = "line of munich\n"


def check_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    run_command("sh", "-ec", "echo one > f.tmp; mv f.tmp f", cwd=munich)
    assert wait_until((austin / "f").exists, 60) and (austin / "f").read_text() == "one\n"
    cluster.run_dev("partition", "austin", "munich", "bengaluru")
    with open(munich / "f", "a") as file:
        file.write(LINE)
    name = "f.new" if IS_CONTROL else "f.tmp"
    run_command("sh", "-ec", f"mv f f~; echo two > f; echo three > {name}; mv {name} f", cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    conflicts = cluster.run_admin("conflicts list", "--site", "austin").stdout
    run_command("sh", "-ec", "mv f f~; echo four > f", cwd=austin)
    cluster.sync_sites()
    names = [path.name for path in austin.iterdir() if LINE in path.read_text()]
    return Result(bool(names), f"after the last save, munich's line is in {names}; conflicts list before it: {conflicts[:200]}")


run_case(check_saves)
