#!/usr/bin/env python3
"""Like third_site_ends_backup_save, but a fourth site passes munich's line on while munich is still cut off from the others, and austin rotates
again before munich returns. Control: munich returns first. Right outcome: munich's line is still in some file."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until

LINE = "line of munich\n"


def check_rotation(work_directory: Path, is_backup_removed: bool = False) -> Result:
    cluster = Cluster(work_directory, "--sites 4 --shards 2")
    names = [site["name"] for site in cluster.get_status()["sites"]]
    austin, munich, bengaluru, relay = map(cluster.get_mount, names)
    (austin / "job.log").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", f"munich,{names[3]}")
    with open(munich / "job.log", "a") as file:
        file.write(LINE)
    assert wait_until(lambda: LINE in (relay / "job.log").read_text(), 60), "the fourth site has not received the line"
    (austin / "job.log").rename(austin / "job.log.1")
    assert wait_until((bengaluru / "job.log.1").exists, 60), "bengaluru has not received the rename"
    (bengaluru / "job.log").write_text("two\n")
    cluster.run_dev("partition", "munich")
    assert wait_until(lambda: (austin / "job.log").exists() and LINE in (austin / "job.log.1").read_text(), 60), "austin lacks a write"
    if IS_CONTROL:
        cluster.run_dev("heal")
        cluster.sync_sites()
    if is_backup_removed:
        (austin / "job.log.1").unlink()
    (austin / "job.log").rename(austin / "job.log.1")
    cluster.run_dev("heal")
    cluster.sync_sites()
    file_names = [path.name for path in austin.iterdir() if LINE in path.read_text()]
    return Result(bool(file_names), f"munich's line is in {file_names}")


if __name__ == "__main__":
    run_case(check_rotation)
