#!/usr/bin/env python3
"""austin rotates `job.log` while munich appends a line. After convergence, haifa is added and creates the new `job.log`, and austin
rotates again. Control: munich creates it, which loses the line too.
Right outcome: munich's line is still in some file, because it has raced the first rotation."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

LINE = "line of munich\n"


def check_rotation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "job.log").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    with open(munich / "job.log", "a") as file:
        file.write(LINE)
    (austin / "job.log").rename(austin / "job.log.1")
    cluster.run_dev("heal")
    cluster.sync_sites()
    run_command(BINARY, "dev", "site", "add", cluster.directory, "haifa")
    ((munich if IS_CONTROL else cluster.get_mount("haifa")) / "job.log").write_text("two\n")
    cluster.sync_sites()
    (austin / "job.log").rename(austin / "job.log.1")
    names = [path.name for path in austin.iterdir() if LINE in path.read_text()]
    return Result(bool(names), f"after the second rotation, munich's line is in {names}")


run_case(check_rotation)
