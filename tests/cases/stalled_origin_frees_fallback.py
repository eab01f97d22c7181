#!/usr/bin/env python3
"""Both sites hold a build's outputs. munich deletes them, and writes new ones within 20 s. Between the two, one data shard of
munich loses its quorum for 60 s, which stalls its stream while the site stays reachable. munich is lost before all new data has crossed.
Control: munich is cut off for those 60 s instead.
Right outcome: no path was absent for 30 s, so each file that lost its data reverts to the earlier output."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until

DIRECTORY_COUNT, FILE_COUNT = 12, 12
PAUSED_NODES = [] if IS_CONTROL else ["munich-4", "munich-5"]


def check_fallback(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --nodes 6 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    files = [(directory, index) for directory in range(DIRECTORY_COUNT) for index in range(FILE_COUNT)]
    for directory, index in files:
        (munich / f"d{directory}").mkdir(exist_ok=True)
        (munich / f"d{directory}/{index}").write_bytes(os.urandom(5000))
    descriptors = [os.open(munich / f"d{directory}", os.O_RDONLY) for directory in range(DIRECTORY_COUNT)]
    cluster.sync_sites()
    deleted_at = time.monotonic()
    run_command("sh", "-c", "rm */*", cwd=munich)
    cluster.sync_sites()
    if IS_CONTROL:
        cluster.run_dev("partition", "munich")
    for name in PAUSED_NODES:
        cluster.run_dev("node pause", name)
    resume_time = time.monotonic() + 60

    def write_output(file: tuple[int, int]) -> str | None:
        directory, index = file
        command = "dd", "if=/dev/urandom", f"of={index}", f"bs={MIB}", "count=1", "conv=fsync"
        with contextlib.suppress(OSError, RuntimeError):
            run_command(*command, cwd=f"/proc/{os.getpid()}/fd/{descriptors[directory]}", timeout=20)
            if time.monotonic() < deleted_at + 20:
                return f"d{directory}/{index}"
        return None

    with ThreadPoolExecutor(len(files)) as executor:
        saved_paths = [path for path in executor.map(write_output, files) if path]
    time.sleep(resume_time - time.monotonic())
    cluster.run_dev("heal")
    for name in PAUSED_NODES:
        cluster.run_dev("node resume", name)
    assert wait_until(lambda: all((austin / path).exists() and (austin / path).stat().st_size for path in saved_paths), 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(6)])
    cluster.run_admin("site retire", "munich")
    sizes = [(austin / path).stat().st_size for path in saved_paths]
    assert sizes.count(MIB) < len(sizes), f"all {len(sizes)} saved outputs have crossed"
    kept_count = sum(path.is_file() for path in austin.glob("lost+found-munich/**/*"))
    return Result(
        0 not in sizes,
        f"of {len(sizes)} outputs, {sizes.count(MIB)} crossed, {sizes.count(5000)} reverted and {sizes.count(0)} are empty; "
        f"lost+found has {kept_count}",
    )


run_case(check_fallback)
