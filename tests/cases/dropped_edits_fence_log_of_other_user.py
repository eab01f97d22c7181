#!/usr/bin/env python3
"""The disks for chunks are full. A service has a short shared log open. Another user's script appends its output to `output`, and a line to
the log. Another mount appends to `output`, which drops the kept edits. The disks get space again. Control: that mount does not append.
Right outcome: the service, none of whose edits was dropped, can still append to the log and save it."""

import os
from pathlib import Path

from common import IS_CONTROL, Result, run_as_user, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, WRITER_UID, fill_chunk_disk, start_cluster_with_chunk_disk

SCRIPT = f"printf '%0{EDIT_BYTES}d' 0 >> output; echo script >> log"


def check_service(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    run_command("sh", "-c", "umask 0; echo old > output; echo old > log", cwd=mount)
    log = os.open(mount / "log", os.O_WRONLY | os.O_APPEND)
    fill_chunk_disk(cluster)
    run_as_user(WRITER_UID, "bash", "-c", SCRIPT, cwd=mount, check=False, start_new_session=True)
    if not IS_CONTROL:
        run_command("bash", "-c", "echo other >> output", cwd=other_mount, check=False, start_new_session=True)
    (work_directory / "disk" / "filler").unlink()
    errors = []

    def try_append() -> bool:
        try:
            os.write(log, b"service\n")
            os.fsync(log)
        except OSError as error:
            errors.append(error.strerror)
            return False
        return True

    is_saved = wait_until(try_append, 20)
    return Result(is_saved, f"{is_saved=}, errors={set(errors)}, names={sorted(os.listdir(other_mount))}")


run_case(check_service, commands=["bash"], needs_root=True)
