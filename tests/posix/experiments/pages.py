"""Cached pages and shared mappings."""

import ctypes
import itertools
import mmap
import os
import shutil
import signal
import sqlite3
import struct
import subprocess
import time
from functools import partial

from fixture import (
    CALLS,
    CAN_MAP_DIRECT_HANDLES,
    LIBC,
    MIB,
    READ,
    count_rounds,
    count_zero_reads,
    create_file,
    get_outcome,
    map_shared,
    read_counter,
    register_experiment,
    run_concurrently,
    start_function,
)


@register_experiment()
def check_read_paths(cluster):
    """No calls overlap. Each way to read must return the other mount's last save. Mappings cover 3 bytes."""
    first, second = create_file(cluster, b"old")
    descriptor, (pipe_output, pipe_input), buffer = (
        os.open(first, os.O_RDONLY),
        os.pipe(),
        ctypes.create_string_buffer(99),
    )
    shared, private = (mmap.mmap(descriptor, 3, flag, mmap.PROT_READ) for flag in (mmap.MAP_SHARED, mmap.MAP_PRIVATE))

    def copy_range():
        with first.with_name("copy").open("wb") as copy:
            os.copy_file_range(descriptor, copy.fileno(), 99, 0)
        return first.with_name("copy").read_bytes()

    readers = {
        "pread": lambda: os.pread(descriptor, 99, 0),
        "MAP_SHARED": lambda: shared[:] + content[3:],
        "MAP_PRIVATE": lambda: private[:] + content[3:],
        "sendfile": lambda: os.read(pipe_output, os.sendfile(pipe_input, descriptor, 0, 99)),
        "splice": lambda: os.read(pipe_output, os.splice(descriptor, pipe_input, 99, offset_src=0)),
        "copy_file_range": copy_range,
        "io_submit": lambda: buffer[: CALLS.run_aio_call(READ, descriptor, buffer, 99)],
        "io_uring": lambda: buffer[: CALLS.run_ring_call(READ, descriptor, buffer, 99)],
    }
    failures = []
    for (name, read), (change, length) in itertools.product(
        readers.items(), {"equal": 6, "shorter": 4, "longer": 8}.items()
    ):
        second.write_bytes(b"o" * 6)
        assert os.pread(descriptor, 3, 0) == shared[:] == private[:] == b"ooo"
        second.write_bytes(content := b"n" * length)
        if (data := read()) != content:
            failures.append(f"{name}/{change}: {data}")
    return not failures, f"{len(failures)} of 24: {failures}"


@register_experiment()
def check_crossed_writes(cluster):
    """Each mount writes one file from its mapping of the other, so it faults while it holds an inode lock."""
    files = [create_file(cluster, b"x" * 4096, name) for name in "ab"]

    def write_from_mapping(index):
        source = map_shared(os.open(files[1 - index][index], os.O_RDWR), 4096)
        target, max_seconds = os.open(files[index][index], os.O_WRONLY), 0
        for write_count in count_rounds():
            start_time = time.monotonic()
            os.pwrite(target, source, 0)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        return write_count, round(max_seconds, 2)

    results = run_concurrently(*(partial(write_from_mapping, index) for index in range(2)))
    return all(seconds < 5 for _, seconds in results), f"(write_count, max_seconds): {results}"


@register_experiment()
def check_read_atomicity(cluster):
    """Counts the single calls that return two versions, beside another mount that rewrites the file in place."""
    results = {}
    for name, length in ("read 64K", 65536), ("read 4M", 4 * MIB), ("copy_file_range 4M", 4 * MIB):
        first, second = create_file(cluster, b"a" * length)

        def rewrite_file():
            descriptor = os.open(second, os.O_WRONLY)
            for number in count_rounds():
                os.pwrite(descriptor, bytes([1 + number % 255]) * length, 0)
                os.fsync(descriptor)
                time.sleep(0.005)

        def count_mixed_reads():
            descriptor, copy, mixed_count = os.open(first, os.O_RDONLY), first.with_name("copy"), 0
            for read_count in count_rounds():
                if name.startswith("copy"):
                    with copy.open("wb") as target:
                        os.copy_file_range(descriptor, target.fileno(), length, 0)
                data = copy.read_bytes() if name.startswith("copy") else os.pread(descriptor, length, 0)
                mixed_count += len(set(data[::4096])) != 1
            return mixed_count, read_count

        results[name] = run_concurrently(count_mixed_reads, rewrite_file)[0]
    # A `read` can mix versions, as on ext4.
    return results["copy_file_range 4M"][0] == 0, f"(mixed_count, call_count): {results}"


@register_experiment()
def check_no_stale_read(cluster):
    """A read or a load that starts after the other mount's `fsync` has returned must see that write."""
    first, second = create_file(cluster, bytes(MIB))
    saved_number, offsets = memoryview(mmap.mmap(-1, 8)).cast("q"), range(0, MIB, 65536)

    def write_numbers():
        descriptor = os.open(second, os.O_WRONLY)
        for number in count_rounds():
            for offset in offsets:
                os.pwrite(descriptor, struct.pack("q", number), offset)
            os.fsync(descriptor)
            saved_number[0] = number
        return number

    def count_stale_reads(is_mapped):
        descriptor, stale_count = os.open(first, os.O_RDONLY), 0
        mapping = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)).cast("q")
        for number in count_rounds():
            expected, offset = saved_number[0], offsets[number * 7 % len(offsets)]
            stale_count += (mapping[offset // 8] if is_mapped else read_counter(descriptor, offset)) < expected
        return stale_count

    save_count, *stale_counts = run_concurrently(
        write_numbers, *(partial(count_stale_reads, each) for each in (False, True, True))
    )
    return not any(stale_counts), f"{stale_counts=} (read, load, load) {save_count=}"


@register_experiment(mount_count=3)
def check_shared_counters(cluster):
    """Three mounts increment their own words in the same 16 pages. One also calls `ftruncate` and starts write-backs."""
    paths = create_file(cluster, bytes(20 * 4096))

    def increment_counters(index):
        words = map_shared(os.open(paths[index], os.O_RDWR), 16 * 4096)
        for number in count_rounds():
            words[number % 16 * 512 + index] += 1
        return number

    def resize_file():
        descriptor = os.open(paths[0], os.O_RDWR)
        for number in count_rounds():
            os.ftruncate(descriptor, (17 + number % 3) * 4096)
            time.sleep(0.003)

    def start_write_backs():
        descriptor = os.open(paths[1], os.O_RDONLY)
        for _ in count_rounds():
            LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), 2)
            time.sleep(0.0002)

    counts = run_concurrently(
        *(partial(increment_counters, index) for index in range(3)), resize_file, start_write_backs
    )[:3]
    lost_count = sum(counts) - sum(memoryview(paths[0].read_bytes()).cast("q"))
    return lost_count == 0, f"{lost_count=} {counts=}"


@register_experiment()
def check_write_beside_store(cluster):
    """One process stores to a page, and another writes other bytes of it and reads them back."""
    results = {}
    for name, index, flags in (
        ("own O_WRONLY", 0, os.O_WRONLY),
        ("own O_RDWR", 0, os.O_RDWR),
        ("other O_RDWR", 1, os.O_RDWR),
    ):
        paths = create_file(cluster, bytes(4096), name)

        def count_lost_stores():
            words = map_shared(os.open(paths[0], os.O_RDWR), 4096)
            for number in count_rounds():
                words[0] += 1
            return number - words[0]

        def count_lost_writes():
            writer, reader, lost_count = os.open(paths[index], flags), os.open(paths[index], os.O_RDONLY), 0
            for number in count_rounds():
                os.pwrite(writer, struct.pack("q", number), 512)
                lost_count += read_counter(reader, 512) != number
            return lost_count, number

        def read_attributes():
            for _ in count_rounds():
                paths[index].stat()

        results[name] = run_concurrently(count_lost_stores, count_lost_writes, read_attributes)[:2]
    return not any(
        stores or writes[0] for stores, writes in results.values()
    ), f"[lost stores, (lost writes, writes)]: {results}"


@register_experiment()
def check_own_write(cluster):
    """A process reads back its cached writes, beside readers of the same page on both mounts."""
    paths = create_file(cluster, bytes(4096))

    def count_missed_writes():
        descriptor, missed_count = os.open(paths[0], os.O_RDWR), 0
        for number in count_rounds():
            os.pwrite(descriptor, struct.pack("q", number) * (512 if number % 2 else 1), 0)
            missed_count += read_counter(descriptor) != number
        return missed_count, number

    missed_count, write_count = run_concurrently(
        count_missed_writes, *(partial(count_zero_reads, paths[i]) for i in (0, 0, 1))
    )[0]
    return missed_count == 0, f"{missed_count=} {write_count=}"


@register_experiment(mount_count=3)
def check_sqlite(cluster):
    results = {}
    for mode in "delete", "wal":
        paths = [mount / mode for mount in cluster.mounts]
        setup = f"pragma journal_mode={mode}; create table counter(value); insert into counter values(0); create table log(data)"
        start_function(lambda: sqlite3.connect(paths[0]).executescript(setup).connection.close())()

        def run_transactions(path):
            connection = sqlite3.connect(path, timeout=60, isolation_level=None)
            connection.execute("pragma mmap_size=100000000")
            for number in count_rounds():
                connection.executescript(
                    "begin immediate; update counter set value=value+1; insert into log values(randomblob(300)); commit"
                )
                time.sleep(0.01)
            connection.close()
            return number

        counts = run_concurrently(*(partial(run_transactions, path) for path in paths))
        query = "select value, (select count(*) from log), (select * from pragma_integrity_check) from counter"
        results[mode] = counts, start_function(lambda: sqlite3.connect(paths[0]).execute(query).fetchone())()
    return all(row == (sum(counts), sum(counts), "ok") for counts, row in results.values()), str(results)


@register_experiment()
def check_mapping_support(cluster):
    first, _ = create_file(cluster, b"data")
    all_flags = {"O_RDONLY": os.O_RDONLY, "O_RDWR": os.O_RDWR, "O_RDWR|O_APPEND": os.O_RDWR | os.O_APPEND}
    outcomes = {
        name: get_outcome(mmap.mmap, os.open(first, flags), 0, mmap.MAP_SHARED, mmap.PROT_READ)
        for name, flags in all_flags.items()
    }
    return list(outcomes.values()) == ["ok", "ok", "ok" if CAN_MAP_DIRECT_HANDLES else "ENODEV"], f"MAP_SHARED: {outcomes}"


@register_experiment()
def check_rewritten_program(cluster):
    first, second = (mount / "program" for mount in cluster.mounts)
    shutil.copy("/bin/bash", second)
    descriptor = os.open(first, os.O_RDONLY)
    process = subprocess.Popen([first], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    own_write = get_outcome(os.open, first, os.O_WRONLY)
    second.write_text("#!/bin/bash\necho new\n")
    new_output = subprocess.run([first], capture_output=True, check=True).stdout
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    old_output = process.communicate(b"echo $((6 * 7))")[0]
    evidence = f"{old_output=} {new_output=} {own_write=} earlier descriptor reads {os.pread(descriptor, 4, 0)}"
    return (old_output, new_output) == (b"42\n", b"new\n"), evidence


@register_experiment()
def check_stopped_reader(cluster):
    first, second = create_file(cluster, b"old" * 3000)
    descriptor = os.open(first, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)
    assert os.pread(descriptor, 3, 0) == mapping[:]
    os.kill(cluster.processes[0].pid, signal.SIGSTOP)
    time.sleep(0.03)
    start_time = time.monotonic()
    second.write_bytes(b"new")
    write_seconds, mapped_bytes = time.monotonic() - start_time, mapping[:]
    wait_for_read = start_function(os.pread, descriptor, 99, 0)
    time.sleep(0.5)
    os.kill(cluster.processes[0].pid, signal.SIGCONT)
    read_bytes = wait_for_read()
    return read_bytes == mapping[:] == b"new", f"{write_seconds=:.2f} {read_bytes=} during the stop {mapped_bytes=}"


@register_experiment()
def check_evicted_mapping(cluster):
    first, second = create_file(cluster, bytes(8192))
    words = map_shared(descriptor := os.open(first, os.O_RDWR), 8192)
    words[0] = 1
    os.kill(cluster.processes[0].pid, signal.SIGSTOP)
    time.sleep(0.03)
    second.write_bytes(b"B" * 8192)
    os.kill(cluster.processes[0].pid, signal.SIGCONT)
    sync_outcome = get_outcome(os.fsync, descriptor)
    is_intact = second.read_bytes() == first.read_bytes() == b"B" * 8192
    try:
        store_outcome = start_function(words.__setitem__, 2, 3)()
    except ChildProcessError as error:
        store_outcome = error
    is_intact &= second.read_bytes() == first.read_bytes() == b"B" * 8192
    return is_intact and sync_outcome == "EIO" and bool(store_outcome), f"{is_intact=} {sync_outcome=} {store_outcome=}"
