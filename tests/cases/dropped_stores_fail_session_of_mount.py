#!/usr/bin/env python3
"""The disks for chunks are full. A job in its own session stores to a mapping under a lock, and is fenced at its unlock. The disks get space
again. The session that has started the mount then creates an unrelated file. Control: a new session creates it.
Right outcome: the creation succeeds, because that session has lost no edit."""

import contextlib
import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, find_processes, run_case, run_command
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk


def store_under_lock(path: Path) -> None:
    os.setsid()
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, EDIT_BYTES)
    mapping[:] = b"1" * EDIT_BYTES
    with contextlib.suppress(OSError):
        fcntl.lockf(descriptor, fcntl.LOCK_UN)


def check_creation(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory)
    mount = cluster.get_mount("austin")
    run_command("sh", "-c", f"head -c {EDIT_BYTES} /dev/urandom > mapped", cwd=mount, start_new_session=True)
    fill_chunk_disk(cluster)
    job = PROCESS_CONTEXT.Process(target=store_under_lock, args=(mount / "mapped",))
    job.start()
    job.join()
    (work_directory / "disk" / "filler").unlink()
    mount_pids = [pid for pid, arguments in find_processes(cluster.directory).items() if "mount" in arguments]
    shares_session = os.getsid(0) in map(os.getsid, mount_pids)
    creation = run_command("mkdir", mount / "unrelated", check=False, start_new_session=IS_CONTROL)
    return Result(creation.returncode == 0, f"{shares_session=}, {creation.stdout=}")


run_case(check_creation, needs_root=True)
