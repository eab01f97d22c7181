#!/usr/bin/env python3
"""Two users of one group run `mkdir tmp; ...; mv tmp run-N` at two sites under a umask of 002. The first also runs `chgrp` on its own
directory, before its site has received the other. The second site merges that before the rename, and makes no call meanwhile.
Right outcome: after the separation, the second user can write into its own directory, or at least repair it with `chmod`.
Control: the `chgrp` follows the rename."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")

    def run_script(site: str, uid: int, script: str, check: bool = True) -> str:
        directory = cluster.get_mount(site) / "project"
        return run_as_user(uid, "sh", "-c", "umask 002; " + script, groups=[50], cwd=directory, check=check).stdout

    run_command("install", "-d", "-m", "2775", "-g", "50", cluster.get_mount("austin") / "project")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    run_script("munich", 1002, "mkdir tmp && echo 2 > tmp/two")
    run_script("austin", 1001, "mkdir tmp && echo 1 > tmp/one" + ("" if IS_CONTROL else " && chgrp 1001 tmp"))
    run_command(BINARY, "sync", cluster.get_mount("austin"), "--to", "bengaluru")
    cluster.run_dev("partition", "austin")
    run_script("munich", 1002, "until ls tmp*/one; do sleep 0.2; done; sleep 1")
    run_script("austin", 1001, "mv tmp run-1" + (" && chgrp 1001 run-1" if IS_CONTROL else ""))
    cluster.run_dev("heal")
    cluster.sync_sites()
    state = run_script("munich", 1002, "stat -c '%n %u:%g %a' * */*")
    errors = run_script("munich", 1002, "touch tmp/result || chmod 2775 tmp || rm -r tmp", check=False)
    return Result(not errors, f"{state}; {errors=}")


run_case(check_access, needs_root=True)
