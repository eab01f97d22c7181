#!/usr/bin/env python3
"""During a partition, munich creates a subdirectory with a confidential file name and symbolic link in a directory of mode 700. Austin opens that directory.
Control: munich creates the subdirectory elsewhere, fills it, and moves it in.
Right outcome: after the merge, another user can neither list the subdirectory nor read the link."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OTHER_UID = 1002


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in "private", "staging":
        (austin / name).mkdir(0o700)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "private").chmod(0o755)
    subdirectory = munich / ("staging" if IS_CONTROL else "private") / "plans"
    subdirectory.mkdir()
    (subdirectory / "confidential-name").write_text("text")
    (subdirectory / "link").symlink_to("confidential-target")
    if IS_CONTROL:
        subdirectory.rename(munich / "private/plans")
    cluster.run_dev("heal")
    cluster.sync_sites()
    listing = run_as_user(OTHER_UID, "ls", "-l", austin / "private/plans", check=False).stdout
    return Result("confidential" not in listing, listing)


run_case(check_privacy, needs_root=True)
