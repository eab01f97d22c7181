#!/usr/bin/env python3
"""Users of five sites append to one log in a fileset, while root hands the fileset from site to site, and then forces it in a partition.
Right outcome: other sites get EROFS, the log has every saved line and no conflict copy, a handover in a partition changes nothing,
and after a forced one the merge keeps the files of both sides."""

import errno
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command, wait_until

USER_UID = 1001
SITES = ["austin", "munich", "bengaluru", "hsinchu", "sydney"]
CHANGES = ["touch new", "touch log", "echo 1 >> log", "chmod 600 log", "rm log", "mv log new", "ln log new", "mkdir new", "ln -s log new"]


def check_writers(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 5 --shards 2")
    directories = {site: cluster.get_mount(site) / "a" for site in SITES}
    saved_lines: list[str] = []
    is_finished = Event()

    def set_writer(site: str, writer: str, *options: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_command(BINARY, "fileset", "set", directories[site], "--writer", writer, *options, check=check, timeout=90)

    def get_writer(site: str) -> str:
        return str(json.loads(run_as_user(USER_UID, BINARY, "usage", directories[site], "--json").stdout)["writer"])

    def run_script(site: str, script: str) -> subprocess.CompletedProcess[str]:
        return run_as_user(USER_UID, "sh", "-ec", script, cwd=directories[site], check=False)

    def append_lines(site: str) -> None:
        while not is_finished.wait(0.05):
            line = f"{site} {len(saved_lines)}"
            try:
                with (directories[site] / "log").open("a") as file:
                    file.write(line + "\n")
                saved_lines.append(line)
            except OSError as error:
                if error.errno != errno.EROFS:
                    raise

    run_as_user(USER_UID, BINARY, "fileset", "create", directories["austin"])
    run_script("austin", "touch log")
    set_writer("austin", "austin")
    outputs = [run_script("sydney", script).stdout for script in CHANGES]
    checks = {"is_read_only": all(os.strerror(errno.EROFS) in output for output in outputs)}

    with ThreadPoolExecutor(len(SITES)) as pool:
        appenders = [pool.submit(append_lines, site) for site in SITES]
        try:
            for site, writer in [("austin", "munich"), ("hsinchu", "sydney"), ("austin", "austin")]:
                set_writer(site, writer)
                checks[f"{writer}_writes_at_once"] = run_script(writer, f"touch {writer}").returncode == 0
                line_count = len(saved_lines)
                checks[f"{writer}_appends"] = wait_until(lambda count=line_count: len(saved_lines) > count, 30)  # type: ignore[misc]
        finally:
            is_finished.set()
        for appender in appenders:
            appender.result()
    cluster.sync_sites()
    checks["has_no_conflict"] = sorted(os.listdir(directories["bengaluru"])) == ["austin", "log", "munich", "sydney"]
    checks["has_saved_lines"] = (directories["bengaluru"] / "log").read_text().splitlines() == saved_lines

    cluster.run_dev("partition", "austin,munich", "bengaluru,hsinchu,sydney")
    refused = set_writer("sydney", "sydney", "--timeout", "2", check=False)
    checks["waits_for_old_writer"] = refused.returncode == 1 and "unchanged" in refused.stdout and get_writer("sydney") == "austin"
    set_writer("sydney", "sydney", "--force")
    checks["both_sides_write"] = all(run_script(site, f"echo {site} > same").returncode == 0 for site in ("austin", "sydney"))
    cluster.run_dev("heal")
    cluster.sync_sites()
    checks["keeps_both"] = sorted(path.read_text() for path in directories["munich"].glob("same*")) == ["austin\n", "sydney\n"]
    checks["newest_wins"] = all(get_writer(site) == "sydney" for site in SITES) and run_script("austin", "touch new").returncode != 0
    set_writer("munich", "any")
    checks["all_write"] = all(run_script(site, f"touch any-{site}").returncode == 0 for site in SITES)
    cluster.sync_sites()
    cluster.run_admin("fsck")
    return Result(all(checks.values()), f"{[name for name, is_met in checks.items() if not is_met]}, {set(outputs)=}, {refused.stdout=}")


run_case(check_writers, needs_root=True)
