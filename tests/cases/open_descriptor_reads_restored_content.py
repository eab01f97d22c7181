#!/usr/bin/env python3
"""At munich, a user overwrites a confidential file of mode 600 with public content, and then runs `chmod 644`. munich is lost
before the new data reaches austin. Another user at austin opens the file, as `tail -f` or a viewer does, and reads from that
descriptor after `site retire`. Control: the other user opens it after the retirement.
Right outcome: the other user, who could never read the confidential content, does not get it."""

import os
import subprocess
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002


def check_descriptor(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    public = work_directory / "public"
    public.write_bytes(os.urandom(16 * MIB))
    run_as_user(OWNER_UID, "sh", "-ec", "umask 077; echo confidential > report", cwd=munich)
    cluster.sync_sites()
    run_as_user(OWNER_UID, "sh", "-ec", f"cp {public} report; chmod 644 report; mkdir done", cwd=munich)
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    script = "echo ready; read line; cat report" if IS_CONTROL else "exec 3< report; echo ready; read line; cat <&3"
    reader = subprocess.Popen(
        ["sh", "-ec", script], cwd=austin, user=OTHER_UID, group=OTHER_UID, extra_groups=[],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace",
    )
    assert reader.stdout is not None and reader.stdout.readline() == "ready\n"
    cluster.run_admin("site retire", "munich", timeout=120)
    output = reader.communicate("\n", timeout=60)[0]
    mode = (austin / "report").stat().st_mode & 0o777
    return Result("confidential" not in output, f"the restored file has mode {mode:o}, and uid {OTHER_UID} reads {output[-80:]!r}")


run_case(check_descriptor, needs_root=True)
