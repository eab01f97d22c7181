#!/usr/bin/env python3
"""Under `flock --close`, a command in a session of its own reads `list`, and later replaces it. Its mount is paused in between, until a second
mount has got the lock and has added a line. Control: the command stays in the session of `flock`.
Right outcome: `list` has the line of each command that has exited with status 0."""

import signal
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until
from mapping_daemons import signal_first_mount

SCRIPT = 'old=$(cat "$0/list"); touch "$2"; read -r _ || true; printf "%s\\n%s\\n" "$old" "$1" > "$0/list.$1"; mv "$0/list.$1" "$0/list"'


def check_lock(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2 --mount-options hard")
    (mount, other_mount), marker = (cluster.get_mount("austin", index) for index in range(2)), work_directory / "has-read"
    (mount / "list").write_text("initial\n")
    prefix = [] if IS_CONTROL else ["setsid"]
    first = subprocess.Popen(["flock", "--close", mount / "lock", *prefix, "sh", "-ec", SCRIPT, mount, "first", marker], stdin=subprocess.PIPE)
    assert wait_until(marker.exists, 60)
    signal_first_mount(cluster, signal.SIGSTOP)
    run_command("flock", other_mount / "lock", "sh", "-ec", SCRIPT, other_mount, "second", marker)
    signal_first_mount(cluster, signal.SIGCONT)
    first.communicate(timeout=60)
    lines = (other_mount / "list").read_text().split()
    return Result("second" in lines and (first.returncode != 0 or "first" in lines), f"status={first.returncode}, {lines=}")


run_case(check_lock, commands=["flock", "setsid"])
