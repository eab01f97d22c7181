#!/usr/bin/env python3
"""munich appends a line to `top.v` while austin saves it with `sed -i.bak`, and then deletes `top.v.bak`. vim's default save
also deletes its backup. After convergence, austin saves once more in the same way. Control: austin keeps the backup.
Right outcome: munich's line is still in some file after the second save."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

LINE = "line of munich\n"


def save_file(mount: Path, content: str) -> None:
    run_command("sed", "-i.bak", f"1s/.*/{content}/", mount / "top.v")
    if not IS_CONTROL:
        (mount / "top.v.bak").unlink()


def check_backup_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")

    def list_holders() -> list[str]:
        return sorted(path.name for path in munich.iterdir() if LINE in path.read_text())

    (austin / "top.v").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_file(austin, "two")
    with open(munich / "top.v", "a") as file:
        file.write(LINE)
    cluster.run_dev("heal")
    cluster.sync_sites()
    merged_holders = list_holders()
    save_file(austin, "three")
    cluster.sync_sites()
    return Result(
        bool(list_holders()),
        f"munich's line is in {merged_holders} after the merge, and in {list_holders()} after the next save",
    )


run_case(check_backup_save)
