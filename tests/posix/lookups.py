#!/usr/bin/env python3
"""Checks that a lookup that is denied or fails leaves another process's working directory and a bind mount intact. Linux 6
and earlier invalidate a dentry whose revalidation fails. Needs root, and pauses the nodes.

Usage: lookups.py CLUSTER_DIRECTORY MOUNT SQUASHED_MOUNT
"""

import errno
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

OWNER_UID, OTHER_UID = 1001, 1002


def run_as_user(uid, *command):
    return subprocess.run(command, user=uid, group=uid, extra_groups=[], capture_output=True, text=True, check=False)


def start_in_directory(directory):
    """Returns a function that returns the working directory of a process of the owner."""
    script = 'cd "$0" && pwd && read -r _'
    shell = subprocess.Popen(
        ["sh", "-c", script, directory], user=OWNER_UID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )

    def read_link():
        return os.readlink(f"/proc/{shell.pid}/cwd")

    assert shell.stdout.readline() == f"{directory}\n"
    return read_link


def signal_nodes(cluster, signal_number):
    for node in json.loads((cluster / "cluster.json").read_text())["sites"][0]["nodes"]:
        os.kill(node["pid"], signal_number)


def fail_lookups(cluster, paths):
    """Pauses the nodes while threads walk `paths`, so that some calls are in a lookup and others in a permission check."""
    errors = []

    def look_up_until_error(path, index):
        # mkdir looks its name up even if the kernel has cached it.
        while True:
            try:
                (os.stat, os.mkdir)[index % 2](path)
            except FileExistsError:
                continue
            except OSError as error:
                return errors.append(error.errno)

    threads = [threading.Thread(target=look_up_until_error, args=(path, index)) for path in paths for index in range(2)]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    signal_nodes(cluster, signal.SIGSTOP)
    try:
        for thread in threads:
            thread.join()
    finally:
        signal_nodes(cluster, signal.SIGCONT)
    print("errors:", sorted(errno.errorcode[number] for number in errors))
    assert set(errors) <= {errno.EIO, errno.ENOMEM}


def main(cluster, mount, squashed_mount):
    for name in "project", "project/work", "project/scratch":
        (mount / name).mkdir(mode=0o750 if name == "project" else 0o755)
        os.chown(mount / name, OWNER_UID, OWNER_UID)
    (mount / "project/work/file").write_text("private")
    working_directories = [root / "project/work" for root in (mount, squashed_mount)]
    readers = [start_in_directory(directory) for directory in working_directories]
    bind_target, bind_source = mount / "project/scratch", Path(tempfile.mkdtemp(dir=cluster))
    subprocess.run(["mount", "--bind", bind_source, bind_target], check=True)

    def check_dentries():
        assert [read_link() for read_link in readers] == list(map(str, working_directories))
        assert f" {bind_target} " in Path("/proc/mounts").read_text()

    try:
        for uid, root in (OTHER_UID, mount), (OTHER_UID, squashed_mount), (0, squashed_mount):
            for command, name in ("stat", "work"), ("stat", "scratch"), ("ls", "work"), ("cat", "work/file"):
                assert run_as_user(OWNER_UID, command, root / "project" / name).returncode == 0
                assert "Permission denied" in run_as_user(uid, command, root / "project" / name).stderr, (uid, command)
                check_dentries()
        fail_lookups(cluster, [working_directories[0], bind_target])
        check_dentries()
    finally:
        subprocess.run(["umount", "--lazy", bind_target], check=False)


main(*map(Path, sys.argv[1:]))
