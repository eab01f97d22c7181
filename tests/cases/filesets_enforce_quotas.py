#!/usr/bin/env python3
"""Users of five sites fill a fileset up to its quotas, also in a partition and across a restart.
Right outcome: the call that would exceed a quota gets EDQUOT and the bytes before it are saved, `df`, `usage` and the metrics show
the figures, no rename or link crosses the boundary, merges and deletes always work, and bad arguments change nothing."""

import errno
import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Callable
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002
SITES = ["austin", "munich", "bengaluru", "hsinchu", "sydney"]
QUOTA_MESSAGE = os.strerror(errno.EDQUOT)
REFUSALS = [
    ("fileset set a --quota-bytes 1M", OWNER_UID, 1, "only root"),
    ("fileset create a/inner", OWNER_UID, 1, "only root"),
    ("fileset list", OWNER_UID, 1, "only root"),
    ("fileset create a", 0, 1, "exists"),
    ("fileset create missing/a", 0, 2, "does not exist"),
    ("fileset set a", 0, 2, "required"),
    ("fileset set a --quota-bytes 1.5X", 0, 2, "whole number"),
    ("fileset set a --quota-files=-1", 0, 2, "whole number"),
    ("fileset set a --quota-files 1 --user no-such-user", 0, 2, "no such user"),
    ("fileset set a --quota-files 1 --writer paris", 0, 2, "no active site"),
    ("fileset set a --quota-files 1 --priority low", 0, 2, "not supported"),
    ("fileset set a --quota-files 1 --snapshots off", 0, 2, "not supported"),
    ("fileset set . --writer austin", 0, 2, "root fileset"),
    ("fileset set plain --quota-files 1", 0, 2, "not the top directory"),
    ("usage /", 0, 2, "not on a mount"),
]


def get_errno(call: Callable[[], object]) -> int | None:
    try:
        call()
    except OSError as error:
        return error.errno
    return None


def check_quotas(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 5 --shards 2 --wan none")
    mounts = [cluster.get_mount(site) for site in SITES]
    austin, munich, sydney = mounts[0], mounts[1], mounts[-1]

    def run_script(mount: Path, script: str, uid: int = 0, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_as_user(uid, "sh", "-ec", f'pandofs() {{ "{BINARY}" "$@"; }}; {script}', cwd=mount, check=check)

    def read_usage(mount: Path, path: str = "a") -> tuple[int, int, dict[int, tuple[int, int]]]:
        report = json.loads(run_script(mount, f"pandofs usage {path} --json", OTHER_UID).stdout)
        return report["bytes"], report["file_count"], {user["uid"]: (user["bytes"], user["file_count"]) for user in report["users"]}

    run_script(austin, "umask 0; pandofs fileset create a; mkdir plain; echo 1234 > plain/f", OWNER_UID)
    run_script(austin, f"pandofs fileset set a --quota-bytes 10M --quota-files 20; pandofs fileset set a --user {OTHER_UID} --quota-bytes 1M")
    cluster.sync_sites()
    policy = run_script(austin, "pandofs usage a --json").stdout
    results = [(run_script(austin, f"pandofs {arguments}", uid, False), status, cause) for arguments, uid, status, cause in REFUSALS]
    wrong_errors = [result for result, status, cause in results if result.returncode != status or cause not in result.stdout]
    checks = {"refusals_change_nothing": run_script(austin, "pandofs usage a --json").stdout == policy}

    for name, uid, size in [("other", OTHER_UID, MIB), ("owner", OWNER_UID, 9 * MIB)]:
        output = run_script(munich, f"dd if=/dev/urandom of=a/{name} bs=64K count=9999 iflag=fullblock", uid, False).stdout
        checks[f"stops_{name}"] = QUOTA_MESSAGE in output and (munich / "a" / name).stat().st_size == size
    scripts = ["echo 1 >> a/owner", "truncate -s 1G a/owner", "fallocate -l 1G a/owner", "pandofs clone plain/f a/f"]
    checks["refuses_growth"] = all(run_script(munich, script, OWNER_UID, False).returncode for script in scripts)
    run_script(munich, "pandofs snapshot create full")
    cluster.sync_sites()
    full_usage = (10 * MIB, 2, {OWNER_UID: (9 * MIB, 1), OTHER_UID: (MIB, 1)})
    checks["counts_everywhere"] = all(read_usage(mount) == full_usage for mount in mounts)
    checks["counts_root_fileset"] = read_usage(sydney, "plain/f") == (5, 1, {OWNER_UID: (5, 1)})
    status = os.statvfs(sydney / "a/owner")
    checks["df_shows_quota"] = (status.f_blocks * status.f_frsize, status.f_bavail, status.f_files, status.f_ffree) == (10 * MIB, 0, 20, 18)
    checks["df_shows_user_quota"] = run_script(sydney, "df -k --output=size a", OTHER_UID).stdout.split()[1] == "1024"
    crossings = [lambda: os.rename(sydney / "a/owner", sydney / "f"), lambda: os.link(sydney / "plain/f", sydney / "a/f")]
    checks["has_boundary"] = all(get_errno(call) == errno.EXDEV for call in crossings)

    run_script(sydney, "mv a/owner plain; pandofs clone a/other a/clone; rm a/other", OWNER_UID)
    run_script(sydney, "pandofs snapshot restore a/other --from full")
    checks["counts_copies"] = read_usage(sydney) == (2 * MIB, 2, {OWNER_UID: (MIB, 1), OTHER_UID: (MIB, 1)})
    output = run_script(sydney, "pandofs snapshot restore a/owner --from full", OWNER_UID, False).stdout
    checks["refuses_restore"] = "quota" in output and not (sydney / "a/owner").exists()

    cluster.sync_sites()
    cluster.run_dev("partition", "austin,munich", "bengaluru,hsinchu,sydney")
    for mount in (austin, sydney):
        errors = [get_errno((mount / f"a/{mount.name}-{index}").touch) for index in range(19)]
        checks[f"stops_{mount.name}"] = errors == [None] * 18 + [errno.EDQUOT]
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.run_dev("down")
    cluster.run_dev("up")
    checks["merges_beyond_quota"] = all(read_usage(mount)[1] == 38 for mount in mounts)
    checks["stays_refused"] = get_errno((munich / "a/f").touch) == errno.EDQUOT

    expected_lines = {'pandofs_fileset_files{site="sydney",fileset="/a"} 38.0', f'pandofs_fileset_user_quota_bytes{{site="austin",fileset="/a",uid="{OTHER_UID}"}} {MIB}.0'}
    log_path, opener = work_directory / "monitor.log", urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def has_metrics() -> bool:
        url = re.search(r"http://127\.0\.0\.1:\d+/", log_path.read_text())
        return url is not None and expected_lines <= set(opener.open(f"{url[0]}metrics").read().decode().splitlines())

    command = [BINARY, "monitor", "--cluster", cluster.directory, "--listen", "127.0.0.1:0"]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as monitor:
        try:
            checks["has_metrics"] = wait_until(has_metrics, 60)
        finally:
            monitor.terminate()
    run_script(munich, "rm a/*-*; touch a/f; pandofs fileset set a --quota-bytes none; truncate -s 1G a/f")
    cluster.sync_sites()
    cluster.run_admin("fsck")
    return Result(all(checks.values()) and not wrong_errors, f"{[name for name, is_met in checks.items() if not is_met]}, {wrong_errors=}")


run_case(check_quotas, needs_root=True)
