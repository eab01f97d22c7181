#!/usr/bin/env python3
"""munich appends a line to `top.v` while austin saves it, with a backup in another directory. After convergence, austin saves
once more. Control: the backup is `top.v~`.
Right outcome: munich's line is still in some file."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

LINE = "line of munich\n"


def save_file(mount: Path, content: str) -> None:
    (mount / "top.v").rename(mount / ("top.v~" if IS_CONTROL else "backups/top.v"))
    (mount / "top.v").write_text(content)


def check_backup_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "backups").mkdir()
    (austin / "top.v").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_file(austin, "two\n")
    with open(munich / "top.v", "a") as file:
        file.write(LINE)
    cluster.run_dev("heal")
    cluster.sync_sites()
    save_file(austin, "three\n")
    names = [path.name for path in austin.rglob("top.v*") if LINE in path.read_text()]
    return Result(bool(names), f"after the second save, munich's line is in {names}")


run_case(check_backup_save)
