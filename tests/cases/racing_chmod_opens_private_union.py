#!/usr/bin/env python3
"""munich runs `mkdir d`, and later `chmod +t d`, which grants nothing. austin runs `mkdir d; chmod 700 d`. bengaluru, which lacks munich's
`chmod`, shows a union of mode 700 and writes a secret into it, while austin removes the directory. munich's `chmod` is older than both calls.
Right outcome: other users cannot read the secret. Control: munich runs no `chmod`."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

SITES = "austin", "munich", "bengaluru"


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = map(cluster.get_mount, SITES)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (munich / "d").mkdir()
    run_command(BINARY, "sync", munich, "--to", "bengaluru")
    cluster.run_dev("partition", *SITES)
    if not IS_CONTROL:
        run_command("chmod", "+t", munich / "d")
    run_command("sh", "-ec", "mkdir d; chmod 700 d", cwd=austin)
    cluster.run_dev("partition", "munich")
    run_command(BINARY, "sync", austin, "--to", "bengaluru")
    cluster.run_dev("partition", *SITES)
    time.sleep(1)
    assert (bengaluru / "d").stat().st_mode & 0o7777 == 0o700
    (bengaluru / "d/file").write_text("secret")
    (austin / "d").rmdir()
    cluster.run_dev("partition", "munich")
    run_command(BINARY, "sync", austin, "--to", "bengaluru")
    cluster.run_dev("heal")
    cluster.sync_sites()
    output = run_as_user(2000, "cat", bengaluru / "d/file", check=False).stdout
    return Result(
        output != "secret", f"mode={(bengaluru / 'd').stat().st_mode & 0o7777:o}; uid 2000 reads {output[-30:]!r}"
    )


run_case(check_access, needs_root=True)
