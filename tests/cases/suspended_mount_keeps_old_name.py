#!/usr/bin/env python3
"""A mount that has cached a name is stopped together with its clocks (suspended-clock.c), and receives no packets, as in a paused virtual machine.
Another mount renames the file. A process then calls `stat` on the old name as the first mount resumes.
Control: the clocks keep running. Right outcome: ENOENT."""

import ctypes
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, MissingRequirementError, Result, run_case, run_command, wait_until

TRIAL_COUNT = 5
CLONE_NEWNET = 0x40000000


def check_names(work_directory: Path) -> Result:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise MissingRequirementError("the case needs a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    run_command("nft", "add table ip faults; add chain ip faults input { type filter hook input priority 0; }")
    library, suspension_path, mount = (work_directory / name for name in ("suspended-clock.so", "suspension", "suspended"))
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("suspended-clock.c"), "-ldl")
    suspension_path.write_bytes(bytes(8))
    cluster, suspension_descriptor = Cluster(work_directory, "--sites 1 --shards 1"), os.open(suspension_path, os.O_WRONLY)
    mount.mkdir()
    process = subprocess.Popen(
        [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount],
        stderr=subprocess.DEVNULL,
        env={**os.environ, "LD_PRELOAD": str(library), "SUSPENSION_PATH": str(suspension_path)},
    )
    assert wait_until(mount.is_mount, 20)
    other_mount, suspended_nanoseconds, executor = cluster.get_mount("austin"), 0, ThreadPoolExecutor(1)
    for name in map(str, range(TRIAL_COUNT)):
        (other_mount / name).touch()
        for _ in range(150):
            (mount / name).stat()
            time.sleep(0.01)
        connections = [line.split() for line in run_command("ss", "-Htnp").stdout.splitlines() if f"pid={process.pid}," in line]
        ports = ", ".join(fields[3].rpartition(":")[2] for fields in connections)
        (mount / name).stat()
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        stop_time = time.monotonic_ns()
        run_command("nft", f"add rule ip faults input tcp dport {{ {ports} }} drop")
        (other_mount / name).rename(other_mount / "renamed")
        # The kernel's clock is not stopped, so this tests the mount's own cache.
        time.sleep(0.3)
        lookup = executor.submit((mount / name).exists)
        time.sleep(0.05)
        suspended_nanoseconds += 0 if IS_CONTROL else time.monotonic_ns() - stop_time
        os.pwrite(suspension_descriptor, struct.pack("q", suspended_nanoseconds), 0)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        run_command("nft", "flush chain ip faults input")
        if lookup.result():
            return Result(False, f"trial {name}: stat found the old name after the rename had returned")
    return Result(True, f"no old name was found in {TRIAL_COUNT} trials")


run_case(check_names, commands=["gcc", "ip", "nft", "ss"], needs_root=True)
