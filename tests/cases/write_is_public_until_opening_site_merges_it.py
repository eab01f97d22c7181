#!/usr/bin/env python3
"""austin is cut off, and writes a file in a private directory. munich opens that directory, and bengaluru receives that. Then munich is
cut off instead of austin. Control: all sites are connected again. Right outcome: no other user can read the file at bengaluru."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

OTHER_UID = 1002


def check_exposure(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) / "private" for site in ("austin", "munich", "bengaluru"))
    austin.mkdir(0o700)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (austin / "notes").write_text("confidential")
    munich.chmod(0o755)
    assert wait_until(lambda: bengaluru.stat().st_mode & 0o777 == 0o755, 60), "bengaluru has not received the chmod"
    if IS_CONTROL:
        cluster.run_dev("heal")
        cluster.sync_sites()
    else:
        cluster.run_dev("partition", "munich")
    assert wait_until(lambda: (bengaluru / "notes").exists() and (bengaluru / "notes").stat().st_size > 0, 60), "bengaluru lacks the file"
    output = run_as_user(OTHER_UID, "cat", bengaluru / "notes", check=False).stdout
    return Result("confidential" not in output, f"cat: {output}")


run_case(check_exposure, needs_root=True)
