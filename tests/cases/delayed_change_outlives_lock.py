#!/usr/bin/env python3
"""Under `flock`, a job on a hard mount opens `list`. Its host loses the network for 20 s, at the start of which the job calls `fchmod`, which
needs no lookup. A second host gets the lock, and sets another mode. Control: the network is lost for 5 s.
Right outcome: neither a repetition by the mount nor a retransmission by its kernel undoes the second host's change."""

import ctypes
import fcntl
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, MissingRequirementError, Result, run_case, run_command

CLONE_NEWNET = 0x40000000
MOUNT_GID = 4242
OUTAGE_SECONDS = 5 if IS_CONTROL else 20
# Exceeds the time to the next retransmission after an outage of `OUTAGE_SECONDS`.
RETRANSMISSION_SECONDS = 10


def check_lock(work_directory: Path) -> Result:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise MissingRequirementError("cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount, other_mount = work_directory / "first-host", cluster.get_mount("austin")
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--hard", mount, group=MOUNT_GID)
    # A closed socket has no group, so the packets are selected by the mark of their connection.
    run_command("nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }")
    run_command("nft", f"add rule inet cut output meta skgid {MOUNT_GID} ct mark set 1")
    (mount / "list").touch()
    lock, descriptor = os.open(mount / "list.lock", os.O_RDONLY | os.O_CREAT), os.open(mount / "list", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    second = subprocess.Popen(["flock", other_mount / "list.lock", "chmod", "640", other_mount / "list"])
    with ThreadPoolExecutor() as pool:
        run_command("nft", "add rule inet cut output ct mark 1 drop")
        change = pool.submit(os.fchmod, descriptor, 0o600)
        time.sleep(OUTAGE_SECONDS)
        run_command("nft", "flush chain inet cut output")
        error = change.exception(60)
    time.sleep(RETRANSMISSION_SECONDS)
    os.close(lock)
    status, mode = second.wait(60), (other_mount / "list").stat().st_mode & 0o777
    return Result(status == 0 and mode == 0o640, f"{error=}, {status=}, {mode=:o}")


run_case(check_lock, commands=["flock", "nft", "ip"], needs_root=True)
