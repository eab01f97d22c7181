#!/usr/bin/env python3
"""The disks for chunks are full. Under `flock`, a script appends a record to `ledger`, and exits with status 0. A job on another mount takes
the lock and reads `ledger`. The disks get space again. Still under the lock, the job reads again, and replaces `ledger` by what it read
first plus its own record. Control: the disks have space.
Right outcome: the script fails, or `ledger` or a conflict copy has its record. In any case `ledger` does not change under the job's lock."""

import fcntl
from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk

SCRIPT = f"printf '%0{EDIT_BYTES}d\\n' 0 >> ledger"


def check_ledger(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "ledger").write_text("old\n")
    (mount / "lock").touch()
    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    script = run_command("flock", "lock", "bash", "-ec", SCRIPT, cwd=mount, check=False, start_new_session=True)
    ledger = other_mount / "ledger"
    with (other_mount / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        content = ledger.read_bytes()
        (work_directory / "disk" / "filler").unlink(missing_ok=True)
        has_changed = wait_until(lambda: ledger.read_bytes() != content, 15)
        (other_mount / "next").write_bytes(content + b"second\n")
        (other_mount / "next").rename(ledger)
    has_record = any(b"0" * EDIT_BYTES in path.read_bytes() for path in other_mount.glob("ledger*"))
    is_passed = not has_changed and (script.returncode != 0 or has_record)
    return Result(is_passed, f"{script.returncode=}, {has_changed=}, {has_record=}")


run_case(check_ledger, commands=["bash", "flock"], needs_root=True)
