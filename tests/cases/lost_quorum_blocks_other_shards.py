#!/usr/bin/env python3
"""Two of five nodes crash, so some shards lose their quorum. One mount makes hard links between shards at that moment.
Another mount then lists unrelated directories on the shards that still have a quorum, and creates files in them.
Control: no links are made.
Right outcome: those calls need no shard without a quorum, so they succeed within 2 s."""

import contextlib
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

SHARDS = range(1, 7)
INODE_SHARD_SHIFT = 51
MAX_CALL_SECONDS = 2
CREATE_COUNT = 12


def create_directory_on_shard(mount: Path, prefix: str, shard: int) -> Path:
    for index in itertools.count():
        directory = mount / f"{prefix}-{index}"
        directory.mkdir()
        if (directory.stat().st_ino >> INODE_SHARD_SHIFT) + 1 == shard:
            break
        directory.rmdir()
    return directory


def create_link(source_descriptor: int, target_descriptor: int) -> None:
    with contextlib.suppress(OSError):
        os.link("file", "link", src_dir_fd=source_descriptor, dst_dir_fd=target_descriptor)


def is_writable(descriptor: int) -> bool:
    try:
        os.setxattr(descriptor, "user.probe", b"1")
    except OSError:
        return False
    return True


def list_failures(shard: int, descriptor: int) -> list[str]:
    failures = []
    for index in range(1 + CREATE_COUNT):
        start_time, outcome = time.monotonic(), "ok"
        try:
            if index == 0:
                os.listdir(descriptor)
            else:
                os.mknod(str(index), dir_fd=descriptor)
        except OSError as error:
            outcome = str(error.strerror)
        if (duration := time.monotonic() - start_time) > MAX_CALL_SECONDS or outcome != "ok":
            failures.append(f"{'mknod' if index else 'listdir'} on shard {shard}: {outcome} after {duration:.0f} s")
    return failures


def check_other_shards(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --nodes 5 --shards {len(SHARDS)} --mounts 2")
    linking_mount, other_mount = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    descriptors = {
        shard: os.open(create_directory_on_shard(other_mount, f"other-{shard}", shard), os.O_RDONLY) for shard in SHARDS
    }
    links = []
    for index, (source_shard, target_shard) in enumerate(itertools.combinations(SHARDS, 2)):
        source = create_directory_on_shard(linking_mount, f"source-{index}", source_shard)
        target = create_directory_on_shard(linking_mount, f"target-{index}", target_shard)
        os.mknod(source / "file")
        links.append((os.open(source, os.O_RDONLY), os.open(target, os.O_RDONLY)))

    cluster.kill_nodes(["austin-3", "austin-4"])
    for link in [] if IS_CONTROL else links:
        PROCESS_CONTEXT.Process(target=create_link, args=link).start()
    time.sleep(3)
    with ThreadPoolExecutor(len(SHARDS)) as pool:
        shards = list(itertools.compress(SHARDS, pool.map(is_writable, descriptors.values())))
        failures = list(itertools.chain(*pool.map(lambda shard: list_failures(shard, descriptors[shard]), shards)))
    return Result(not failures, f"shards with a quorum: {shards}; {len(failures)} failures: {failures[:6]}")


run_case(check_other_shards)
