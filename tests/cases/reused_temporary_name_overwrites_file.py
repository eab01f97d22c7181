#!/usr/bin/env python3
"""austin publishes jobs by `echo > tmp; mv tmp jobN`. munich receives job1, renames it and appends a result, while austin publishes job2.
No two racing calls touch one file or name. After the merge, austin publishes job3.
Right outcome: `tmp` does not return, and the result stays. Control: each job has its own temporary name.
NO_PARTITION=1 runs without any fault."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_result(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-rtt-ms 200")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")

    def publish_job(index: int) -> None:
        name = f"tmp{index}" if IS_CONTROL else "tmp"
        run_command("sh", "-ec", f"echo job{index} > {name}; mv {name} job{index}", cwd=austin)

    def partition_sites(*sites: str) -> None:
        if not os.environ.get("NO_PARTITION"):
            cluster.run_dev("partition", *sites)

    cluster.sync_sites()
    partition_sites("bengaluru")
    publish_job(1)
    assert wait_until((munich / "job1").exists, 20)
    partition_sites("austin", "munich", "bengaluru")
    run_command("sh", "-ec", "mv job1 job1.done; echo result >> job1.done", cwd=munich)
    publish_job(2)
    cluster.run_dev("heal")
    cluster.sync_sites()
    merged_names = sorted(os.listdir(austin))
    publish_job(3)
    cluster.sync_sites()
    contents = {path.name: path.read_text() for path in sorted(munich.iterdir())}
    return Result(contents.get("job1.done") == "job1\nresult\n", f"{merged_names=}; after job3: {contents}")


run_case(check_result)
