#!/usr/bin/env python3
"""Processes move new files between two directories on different shards. austin-1 leads the shard of the target
directory. It is paused for a second, so austin-2 takes over, and hands the leadership back once austin-1 has caught up.
Both have slow disks meanwhile (slow-disks.c): table reads of austin-2 take 7 ms, and log writes of austin-1 take
50 ms, and 400 ms at its election. No node crashes. The race is narrow, so this repeats until a file is missing.
Control: the table reads of austin-2 are not delayed.
Right outcome: each file whose `rename` has succeeded is in the target directory."""

import itertools
import os
import signal
import struct
import time
from ctypes import c_int
from pathlib import Path
from typing import TextIO

import common
from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

common.CASE_TIMEOUT_SECONDS = 260
DURATION_SECONDS = 60 if IS_CONTROL else 180
PREFERRED_NODE, SUBSTITUTE_NODE = "austin-1", "austin-2"
TARGET_SHARD, COLD_SHARD, SOURCE_SHARD = 1, 2, 3  # Led by austin-1, austin-2 and austin-0.
INODE_SHARD_SHIFT = 51
COLD_FILE_COUNT = 3900
MOVER_COUNT = 12
TABLE_READ_DELAY_MS = 0 if IS_CONTROL else 7
LOG_WRITE_DELAY_MS = 50
ELECTION_WRITE_DELAY_MS = 400


def set_disk_delays(work_directory: Path, node: str, log_write_ms: int = 0, table_read_ms: int = 0) -> None:
    with open(work_directory / f"{node}.delays", "r+b") as file:
        file.write(struct.pack("qq", log_write_ms, table_read_ms))


def create_directory_on_shard(mount: Path, prefix: str, shard: int) -> Path:
    for index in itertools.count():
        directory = mount / f"{prefix}-{index}"
        directory.mkdir()
        if (directory.stat().st_ino >> INODE_SHARD_SHIFT) + 1 == shard:
            break
        directory.rmdir()
    return directory


def create_cold_files(directory: Path) -> None:
    """Fills `directory`, and writes enough metadata for a checkpoint, so that each first `stat` reads the disk."""
    for index in range(COLD_FILE_COUNT):
        os.mknod(directory / str(index))
    for _ in range(700):
        os.setxattr(directory / "0", "user.padding", bytes(60_000))


def move_files(source: Path, target: Path, moved_count: c_int) -> None:
    for index in itertools.count():
        os.mknod(source / str(index))
        os.rename(source / str(index), target / str(index))
        moved_count.value = index + 1
        time.sleep(0.05)


def stat_files(directory: Path, is_enabled: c_int) -> None:
    for index in itertools.count():
        while not is_enabled.value:
            time.sleep(0.01)
        os.stat(directory / str(index * 997 % COLD_FILE_COUNT))


def wait_for_log_line(log: TextIO, substring: str, timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while substring not in log.readline():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.001)
    return True


def run_handover(cluster: Cluster, work_directory: Path, is_reader_enabled: c_int) -> None:
    pid = cluster.get_node_pids()[PREFERRED_NODE]
    with open(cluster.directory / "logs" / f"{SUBSTITUTE_NODE}.log") as log:
        log.read()
        os.kill(pid, signal.SIGSTOP)
        has_failed_over = wait_for_log_line(log, f"leading shard {TARGET_SHARD} in term", 1.5)
        os.kill(pid, signal.SIGCONT)
        if has_failed_over:
            set_disk_delays(work_directory, PREFERRED_NODE, log_write_ms=LOG_WRITE_DELAY_MS)
            set_disk_delays(work_directory, SUBSTITUTE_NODE, table_read_ms=TABLE_READ_DELAY_MS)
            is_reader_enabled.value = True
            wait_for_log_line(log, f"stopped leading shard {TARGET_SHARD}", 4)
            set_disk_delays(work_directory, PREFERRED_NODE, log_write_ms=ELECTION_WRITE_DELAY_MS)
            is_reader_enabled.value = False
            time.sleep(0.3)
    for node in PREFERRED_NODE, SUBSTITUTE_NODE:
        set_disk_delays(work_directory, node)
    time.sleep(0.5)


def check_renames(work_directory: Path) -> Result:
    library = work_directory / "slow-disks.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow-disks.c"), "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --shards 3 --mounts 2", environment)
    writer_mount, reader_mount = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)

    cold_directory = create_directory_on_shard(writer_mount, "cold", COLD_SHARD)
    create_cold_files(cold_directory)
    is_reader_enabled = PROCESS_CONTEXT.RawValue(c_int)
    PROCESS_CONTEXT.Process(target=stat_files, args=(reader_mount / cold_directory.name, is_reader_enabled)).start()
    moved_counts = {}
    for index in range(MOVER_COUNT):
        source = create_directory_on_shard(writer_mount, f"source-{index}", SOURCE_SHARD)
        target = create_directory_on_shard(writer_mount, f"target-{index}", TARGET_SHARD)
        moved_counts[target.name] = PROCESS_CONTEXT.RawValue(c_int)
        PROCESS_CONTEXT.Process(target=move_files, args=(source, target, moved_counts[target.name])).start()

    deadline, handover_count = time.monotonic() + DURATION_SECONDS, 0
    missing_paths: list[str] = []
    while not missing_paths and time.monotonic() < deadline:
        run_handover(cluster, work_directory, is_reader_enabled)
        handover_count += 1
        for name, moved_count in moved_counts.items():
            expected_names = set(map(str, range(moved_count.value)))
            missing_paths += [f"{name}/{each}" for each in expected_names - set(os.listdir(reader_mount / name))]
    fsck = cluster.run_admin("fsck", check=False)
    return Result(
        not missing_paths and fsck.returncode == 0,
        f"after {handover_count} handovers, these moved files are missing: {missing_paths}; fsck: {fsck.stdout[-300:]}",
    )


run_case(check_renames, commands=["gcc"])
