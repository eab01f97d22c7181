#!/usr/bin/env python3
"""The disks for chunks are full. On one mount, a program has an edit that cannot be saved, and another has a lock on an unrelated file. The mount is
unmounted by force, and both programs end. Control: there is no such edit. Right outcome: a second mount gets the lock within 25 s."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, find_processes, run_case, run_command, wait_until
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk, write_edit


def check_lock(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "output").write_text("old")
    (mount / "lock").touch()
    fill_chunk_disk(cluster)
    barrier = PROCESS_CONTEXT.Barrier(2)

    def run_program(has_lock: bool) -> None:
        os.setsid()
        if has_lock:
            fcntl.flock(os.open(mount / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        elif not IS_CONTROL:
            write_edit(os.open(mount / "output", os.O_WRONLY))
        barrier.wait()
        time.sleep(100)

    programs = [PROCESS_CONTEXT.Process(target=run_program, args=(has_lock,)) for has_lock in (True, False)]
    for program in programs:
        program.start()
        barrier.wait(20)
    run_command("umount", "--force", "--lazy", mount)
    time.sleep(3)
    for program in programs:
        program.kill()
        program.join(20)
    status = run_command("flock", "-w", 25, other_mount / "lock", "true", check=False).returncode
    removal = run_command("rm", other_mount / "output", check=False)
    has_ended = wait_until(lambda: all(str(mount) not in arguments for arguments in find_processes(cluster.directory).values()), 20)
    return Result(status == 0, f"flock {status=}, programs {[program.exitcode for program in programs]}, rm {removal.returncode}, {has_ended=}")


run_case(check_lock, needs_root=True)
