#!/usr/bin/env python3
"""All nodes of the site are paused, and processes on a `hard` mount block in several kinds of calls. They are killed after 16 s.
Right outcome: each has waited until then, and exits while the site is still paused."""

import subprocess
import sys
import time
from pathlib import Path

from common import Cluster, Result, run_case, wait_until

BLOCKED_SECONDS, EXIT_TIMEOUT_SECONDS = 16, 12
# What each process does before the outage, and the call that then blocks.
PROGRAMS = {
    "mkdir": ("", "os.mkdir('new')"),
    "stat": ("", "os.stat('file')"),
    "statfs": ("", "os.statvfs('.')"),
    "listing": ("", "os.listdir('.')"),
    "read": ("file = os.open('file', os.O_RDONLY)", "os.read(file, 100)"),
    "write": ("file = os.open('file', os.O_WRONLY)", "[os.write(file, os.urandom(1 << 20)) for _ in range(500)]"),
    "fsync": ("file = os.open('file', os.O_WRONLY)", "os.write(file, b'x'); os.fsync(file)"),
    "close": ("file = os.open('file', os.O_WRONLY)", "os.write(file, b'x'); os.close(file)"),
    "lock": ("file = os.open('file', os.O_RDWR)", "fcntl.flock(file, fcntl.LOCK_EX)"),
}


def start_program(directory: Path, preparation: str, call: str) -> subprocess.Popen[str]:
    directory.mkdir()
    (directory / "file").write_bytes(bytes(100_000))
    source = f"import fcntl, os\nos.chdir({str(directory)!r})\n{preparation}\nprint(flush=True)\ninput()\n{call}"
    return subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def check_exits(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mount-options hard")
    mount, nodes = cluster.get_mount("austin"), list(cluster.get_node_pids())
    processes = {name: start_program(mount / name, *program) for name, program in PROGRAMS.items()}
    for process in processes.values():
        assert process.stdout
        process.stdout.readline()
    for node in nodes:
        cluster.run_dev("node pause", node)
    # The leases of the mount's cache expire meanwhile.
    time.sleep(3)
    for process in processes.values():
        print(file=process.stdin, flush=True)
    time.sleep(BLOCKED_SECONDS)
    early_exits = [name for name, process in processes.items() if process.poll() is not None]
    for process in processes.values():
        process.kill()
    wait_until(lambda: all(process.poll() is not None for process in processes.values()), EXIT_TIMEOUT_SECONDS)
    blocked = [name for name, process in processes.items() if process.poll() is None]
    for node in nodes:
        cluster.run_dev("node resume", node)
    return Result(not early_exits and not blocked, f"ended before the signal: {early_exits}; blocked after it: {blocked}")


run_case(check_exits)
