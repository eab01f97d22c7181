#!/usr/bin/env python3
"""`input` is at both sites. munich writes `input.gz`, deletes `input`, and is lost before the data of `input.gz` reaches austin.
A user at austin deletes the unreadable `input.gz`. `site retire munich` is killed when it starts to recover files, and is
run again 50 s later. Control: the first run is left out.
Right outcome: `status` shows the unfinished retirement, and the second run saves `input` in /lost+found-munich."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

# Exceeds the 30 s for which a site keeps displaced content.
RETRY_DELAY_SECONDS = 50


def interrupt_retirement(cluster: Cluster) -> None:
    command = [BINARY, "site", "retire", "--cluster", str(cluster.directory), "munich"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env={**os.environ, "PANDOFS_LOG": "progress=info"}) as process:
        assert process.stderr is not None
        has_started = any("recovering files" in line for line in process.stderr)
        process.kill()
    assert has_started, "`site retire` did not log the start of the recovery"


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(100_000)
    (austin / "input").write_bytes(content)
    cluster.sync_sites()
    (munich / "input.gz").write_bytes(os.urandom(16 * MIB))
    (munich / "input").unlink()
    assert wait_until(lambda: not (austin / "input").exists(), 10), "the deletion did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    (austin / "input.gz").unlink()
    if not IS_CONTROL:
        interrupt_retirement(cluster)
    time.sleep(RETRY_DELAY_SECONDS)
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    output = cluster.run_admin("site retire", "munich").stdout
    saved_path = austin / "lost+found-munich" / "input"
    return Result(
        bool(problems) and saved_path.exists() and saved_path.read_bytes() == content,
        f"problems before the last run: {problems}; it printed: {output} "
        f"austin holds {[str(path.relative_to(austin)) for path in austin.rglob('*')]}",
    )


run_case(check_retirement)
