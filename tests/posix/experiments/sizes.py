"""Appends, truncations and the size that the kernel uses."""

import ctypes
import itertools
import os
import re
import struct
import time
from functools import partial

from fixture import (
    APPEND,
    CALLS,
    LIBC,
    MIB,
    MNT_DETACH,
    PID_NAMESPACE,
    WRITE,
    count_rounds,
    count_zero_reads,
    create_file,
    get_outcome,
    register_experiment,
    run_concurrently,
)

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, STATX_SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


@register_experiment()
def check_seek_end(cluster):
    """After `umount --lazy`, so no path leads to the mount."""
    first, second = create_file(cluster, b"x" * 9000)
    descriptors, wrong_count = [os.open(first, flags) for flags in (os.O_RDONLY, os.O_WRONLY, os.O_RDWR)], 0
    LIBC.umount2(bytes(cluster.mount_points[0]), MNT_DETACH)
    for index in range(150):
        os.truncate(second, size := index * 7919 % 9000)
        wrong_count += os.lseek(descriptors[index % 3], 0, os.SEEK_END) != size
    return wrong_count == 0, f"{wrong_count=} of 150"


@register_experiment()
def check_append_offset(cluster):
    first, second = create_file(cluster, b"x" * 400)
    descriptor = os.open(first, APPEND)
    os.truncate(second, 0)
    os.write(descriptor, b"new\n")
    offset = os.lseek(descriptor, 0, os.SEEK_CUR)
    os.close(descriptor)
    return offset == 4, f"{offset=} content={second.read_bytes()}"


@register_experiment()
def check_per_call_append(cluster):
    first, second = create_file(cluster, b"")
    descriptor = os.open(first, os.O_WRONLY)
    second.write_bytes(b"one\n")
    os.pwritev(descriptor, [b"two\n"], 77, os.RWF_APPEND)
    os.close(descriptor)
    content = second.read_bytes()
    return content == b"one\ntwo\n", f"{content=}"


@register_experiment(command_prefix=PID_NAMESPACE, mount_count=3)
def check_split_appends(cluster):
    """Each append takes several requests. The callers are outside the PID namespaces of the mounts."""
    paths, length = create_file(cluster, b""), MIB + 1000

    def append_records(path, letter, flags):
        descriptor, data = os.open(path, flags), letter * length
        assert os.write(descriptor, data) == length
        assert os.writev(descriptor, [letter] * 1000 + [letter * MIB]) == length
        assert CALLS.run_aio_call(WRITE, descriptor, data, length) == length
        assert CALLS.run_ring_call(WRITE, descriptor, data, length) == length
        os.close(descriptor)

    split_count = record_count = 0
    for _ in count_rounds():
        paths[0].write_bytes(b"")
        writers = zip(paths, (b"a", b"b", b"c"), (APPEND, os.O_RDWR | os.O_APPEND, APPEND))
        run_concurrently(*(partial(append_records, *writer) for writer in writers))
        content = paths[0].read_bytes()
        assert len(content) == 12 * length, len(content)
        split_count += sum(
            content.count(content[start], start, start + length) != length for start in range(0, len(content), length)
        )
        record_count += 12
    return split_count == 0, f"{split_count=} of {record_count}"


@register_experiment(command_prefix=PID_NAMESPACE)
def check_follower(cluster):
    """`tail -f` beside an O_RDWR | O_APPEND logger of its own mount, and a logger of another."""
    first, second = create_file(cluster, b"")

    def append_lines(path, flags):
        descriptor = os.open(path, flags | os.O_APPEND)
        for number in count_rounds():
            os.write(descriptor, b"%d %07d\n" % (flags, number))
            time.sleep(0.0002)
        return number

    def follow_log():
        descriptor = os.open(first, os.O_RDONLY)
        return b"".join(os.read(descriptor, MIB) for _ in count_rounds())

    seen, *counts = run_concurrently(
        follow_log, partial(append_lines, first, os.O_RDWR), partial(append_lines, second, os.O_WRONLY)
    )
    content = second.read_bytes()
    lost_count, is_prefix = sum(counts) - len(set(content.splitlines())), content.startswith(seen)
    zero_count = len(re.findall(b"\0+", seen))
    return is_prefix and lost_count == 0, f"{is_prefix=} {zero_count=} {lost_count=} {counts=}"


@register_experiment(mount_count=8)
def check_shared_log(cluster):
    """Eight mounts each append a line every 10 ms."""
    paths = create_file(cluster, b"")

    def time_appends(index):
        descriptor, durations = os.open(paths[index], APPEND), []
        for number in count_rounds():
            start_time = time.monotonic()
            os.write(descriptor, b"%d %d\n" % (index, number))
            durations.append(time.monotonic() - start_time)
            time.sleep(0.01)
        os.close(descriptor)
        return durations

    durations = sorted(itertools.chain(*run_concurrently(*(partial(time_appends, index) for index in range(8)))))
    lost_count, median_ms = (
        len(durations) - len(set(paths[0].read_bytes().splitlines())),
        durations[len(durations) // 2] * 1e3,
    )
    return lost_count == 0, f"{lost_count=} of {len(durations)}, {median_ms=:.1f}"


@register_experiment(mount_count=1)
def check_own_follower(cluster):
    """`tail -f` beside `program > log` on one mount, with busy processors."""
    (path,) = create_file(cluster, b"")

    def write_lines():
        descriptor = os.open(path, os.O_WRONLY)
        return sum(os.write(descriptor, b"line\n") > 0 for _ in count_rounds())

    def count_zero_lines():
        descriptor = os.open(path, os.O_RDONLY)
        return sum(b"\0" in os.read(descriptor, 8192) for _ in count_rounds())

    zero_count, write_count, *_ = run_concurrently(count_zero_lines, write_lines, *[lambda: max(count_rounds())] * 3)
    return zero_count == 0, f"{zero_count=} {write_count=}"


def race_followers(cluster, writers):
    """Two followers and a `stat` loop run on the first mount. `writers` has the mount index and flags of each writer."""
    paths = create_file(cluster, b"")
    descriptors = [os.open(paths[0], os.O_RDONLY) for _ in range(2)]

    def write_lines(index, flags):
        descriptor = os.open(paths[index], flags)
        for number in count_rounds():
            os.write(descriptor, b"%d %07d\n" % (index, number))
            os.fsync(descriptor) if index else time.sleep(0.0002)
        os.close(descriptor)
        return number

    def follow_log(descriptor):
        return list(filter(None, (os.read(descriptor, MIB) for _ in count_rounds())))

    def count_size_decreases():
        sizes = (paths[0].stat().st_size for _ in count_rounds())
        return sum(later < earlier for earlier, later in itertools.pairwise(sizes))

    decrease_count, *results = run_concurrently(
        count_size_decreases,
        *(partial(follow_log, descriptor) for descriptor in descriptors),
        *(partial(write_lines, *writer) for writer in writers),
    )
    reads, write_count, content = results[0] + results[1], sum(results[2:]), paths[0].read_bytes()
    is_prefix = all(content.startswith(b"".join(each)) for each in results[:2])
    zero_count, lost_count = sum(b"\0" in data for data in reads), write_count - len(set(content.splitlines()))
    evidence = f"{zero_count=} of {len(reads)} reads with data, {write_count=} {lost_count=} {decrease_count=}"
    return is_prefix and lost_count == decrease_count == 0, evidence


@register_experiment()
def check_growth_by_both_mounts(cluster):
    return race_followers(cluster, [(0, APPEND), (1, APPEND)])


@register_experiment()
def check_growth_by_other_mount(cluster):
    return race_followers(cluster, [(1, APPEND)])


@register_experiment()
def check_growth_by_own_appends(cluster):
    return race_followers(cluster, [(0, APPEND)])


@register_experiment()
def check_growth_by_own_writes(cluster):
    return race_followers(cluster, [(0, os.O_WRONLY)])


@register_experiment()
def check_copy_after_close(cluster):
    """Opens a file after the other mount has extended and closed it, and copies it without `fstat`."""
    short_counts = {}
    for call, has_old_handle in itertools.product(("copy_file_range", "sendfile"), (False, True)):
        name = f"{call}{'_beside_old_handle' * has_old_handle}"
        first, second = create_file(cluster, b"x", name)
        short_counts[name] = 0
        if has_old_handle:
            os.open(first, os.O_RDONLY)
        for size in range(1001, 40_002, 1000):
            first.read_bytes()
            with second.open("ab") as log:
                log.write(b"y" * 1000)
            source, target = os.open(first, os.O_RDONLY), os.open(f"{first}-{size}", os.O_WRONLY | os.O_CREAT)
            length = os.sendfile(target, source, 0, MIB) if call == "sendfile" else os.copy_file_range(source, target, MIB)
            short_counts[name] += length != size
            os.close(source)
            os.close(target)
    return not any(short_counts.values()), f"short copies of 40: {short_counts}"


@register_experiment(mount_count=5)
def check_idle_watchers(cluster):
    """One mount appends and calls `fsync`, while others keep the file open. Each then checks its kernel's size."""
    results = {}
    for watcher_count in 0, 1, 4:
        paths, durations, stale_count = create_file(cluster, b"", str(watcher_count)), [], 0
        descriptor, status = os.open(paths[-1], APPEND), ctypes.create_string_buffer(256)
        watchers = [os.open(path, APPEND) for path in paths[:watcher_count]]
        for size in range(1, 101):
            start_time = time.monotonic()
            os.write(descriptor, b"x")
            os.fsync(descriptor)
            durations.append(time.monotonic() - start_time)
            for watcher in watchers:
                LIBC.statx(watcher, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status)
                stale_count += struct.unpack_from("q", status, STATX_SIZE_OFFSET)[0] != size
        results[watcher_count] = stale_count, round(sorted(durations)[50] * 1e3, 2)
    return not any(count for count, _ in results.values()), f"watcher_count: (stale_count, median_ms): {results}"


def race_truncations(cluster, truncating_index, has_appender):
    """Nobody writes a zero byte. The readers and the appender are on the first mount."""
    paths = create_file(cluster, b"x" * 100)

    def append_lines():
        descriptor = os.open(paths[0], os.O_RDWR | os.O_APPEND) if has_appender else None
        for _ in count_rounds() if has_appender else []:
            os.write(descriptor, b"y" * 700)

    def truncate_file():
        for number in count_rounds():
            if has_appender:
                os.close(os.open(paths[truncating_index], os.O_WRONLY | os.O_TRUNC))
            elif number % 2:
                paths[truncating_index].write_bytes(b"x" * 50_000)
            else:
                os.truncate(paths[truncating_index], 30_000)
            time.sleep(0.002)
        return number

    truncation_count, _, *results = run_concurrently(
        truncate_file, append_lines, *[partial(count_zero_reads, paths[0])] * 3
    )
    zero_count, read_count = map(sum, zip(*results))
    return zero_count == 0, f"{zero_count=} {read_count=} {truncation_count=}"


@register_experiment(command_prefix=PID_NAMESPACE)
def check_zeros_after_other_truncation(cluster):
    return race_truncations(cluster, 1, has_appender=False)


@register_experiment()
def check_zeros_beside_appender(cluster):
    return race_truncations(cluster, 1, has_appender=True)


@register_experiment()
def check_zeros_after_truncating_open(cluster):
    return race_truncations(cluster, 0, has_appender=True)


@register_experiment()
def check_zeros_after_own_truncation(cluster):
    return race_truncations(cluster, 0, has_appender=False)


@register_experiment()
def check_new_owner(cluster):
    first, second = create_file(cluster, b"")
    descriptor = os.open(first, os.O_RDONLY)
    os.chown(second, 1000, -1)
    os.seteuid(1000)
    outcome = get_outcome(os.fchmod, descriptor, 0o600)
    return outcome == "ok", f"fchmod={outcome}"
