#!/usr/bin/env python3
"""A merge has restricted a file to mode 600. Munich then appends confidential text to it, while austin, which has not seen that text, runs `chmod 644`.
Control: a `chmod 600`, not a merge, has given the file its mode.
Right outcome: the file has mode 600 at both sites, and another user cannot read it."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OTHER_UID = 1002


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "notes" for site in ("austin", "munich"))

    def race_chmod_with_append(text: str) -> None:
        cluster.sync_sites()
        assert austin.stat().st_mode & 0o777 == munich.stat().st_mode & 0o777 == 0o600
        cluster.run_dev("partition", "munich")
        austin.chmod(0o644)
        with munich.open("a") as file:
            file.write(text)
        cluster.run_dev("heal")
        cluster.sync_sites()

    austin.write_text("draft\n")
    austin.chmod(0o600)
    if not IS_CONTROL:
        race_chmod_with_append("reviewed\n")
    race_chmod_with_append("confidential\n")
    modes = [f"{path.stat().st_mode & 0o777:o}" for path in (austin, munich)]
    is_exposed = any("confidential" in run_as_user(OTHER_UID, "cat", path, check=False).stdout for path in (austin, munich))
    return Result(not is_exposed, f"{modes=}, {is_exposed=}")


run_case(check_privacy, needs_root=True)
