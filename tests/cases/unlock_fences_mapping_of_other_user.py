#!/usr/bin/env python3
"""A service of root stores to a mapping once in 50 ms, and uses no lock. An unrelated user of the same mount, who cannot open that file, locks
and unlocks a file of their own. The rest of the mapped file is at a site that is cut off for a time. With FAULT=disks, the disks are full instead.
Control: the user takes a shared lock. Right outcome: the unlock succeeds at once, the service survives, and its msync succeeds after the fault."""

import fcntl
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case, wait_until
from unsavable_files import OTHER_UID, fill_chunk_disk, start_cluster_with_chunk_disk

IS_PARTITION = os.environ.get("FAULT") != "disks"


def check_service(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20") if IS_PARTITION else start_cluster_with_chunk_disk(work_directory)
    mount, is_ending, results = cluster.get_mount("austin"), PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Queue()
    path, size = mount / "database", 40 * MIB if IS_PARTITION else MIB
    run_as_user(OTHER_UID, "touch", mount / "lock")
    (cluster.get_mount("munich") / path.name if IS_PARTITION else path).write_bytes(os.urandom(size))
    assert wait_until(lambda: path.exists() and path.stat().st_size == size, 30)
    path.chmod(0o600)
    has_mapped, has_fault = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()

    def run_service() -> None:
        os.setsid()
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
        mapping[0]
        has_mapped.set()
        has_fault.wait()
        while not is_ending.is_set():
            mapping[:8] = os.urandom(8)
            time.sleep(0.05)
        mapping.flush()

    def use_lock() -> None:
        os.setsid()
        os.setuid(OTHER_UID)
        descriptor, start_time, failure = os.open(mount / "lock", os.O_RDONLY), time.monotonic(), None
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH if IS_CONTROL else fcntl.LOCK_EX)
            time.sleep(0.5)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        except OSError as error:
            failure = error
        results.put((failure, round(time.monotonic() - start_time, 1)))

    service = PROCESS_CONTEXT.Process(target=run_service)
    service.start()
    assert has_mapped.wait(60)
    cluster.run_dev("partition", "munich") if IS_PARTITION else fill_chunk_disk(cluster)
    has_fault.set()
    time.sleep(1)
    PROCESS_CONTEXT.Process(target=use_lock).start()
    failure, seconds = results.get(timeout=90)
    time.sleep(3)
    cluster.run_dev("heal") if IS_PARTITION else (work_directory / "disk" / "filler").unlink()
    time.sleep(15)
    is_ending.set()
    service.join(60)
    names = sorted(os.listdir(mount))
    service_status = service.exitcode
    service.kill()
    return Result(failure is None and service_status == 0, f"{failure=} after {seconds} s, {service_status=}, {names=}")


run_case(check_service, needs_root=True)
