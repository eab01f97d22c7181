"""Random calls on one file, which look for deadlocks and crashes of a mount."""

import errno
import fcntl
import mmap
import os
import random
import signal
import time
from collections import Counter

from fixture import APPEND, MIB, RACE_SECONDS, create_file, register_experiment, start_function

EVICTION_SECONDS = 16
# A local disk gives these too: for the wrong access mode, a held lock and a mapping of a truncated file.
# Before Linux 6.6, a direct handle cannot be mapped.
EXPECTED_ERRORS = {"EBADF", "EINVAL", "EACCES", "EAGAIN", "EFAULT", "ENODEV"}


def make_random_calls(path, is_finished):
    """Returns the number of calls, the errors and the longest duration."""
    generator, errors, call_count, max_seconds = random.Random(os.getpid()), Counter(), 0, 0
    all_flags = [os.O_RDONLY, os.O_WRONLY, os.O_RDWR, APPEND, os.O_RDWR | os.O_APPEND, os.O_WRONLY | os.O_TRUNC]

    def choose_size():
        return generator.randrange(1, generator.choice([100, 20_000, 3 * MIB]))

    def access_mapping(descriptor):
        # A system call gets EFAULT where a load or store would get SIGBUS.
        with mmap.mmap(descriptor, 0) as mapping, open(os.memfd_create("buffer"), "r+b", buffering=0) as buffer:
            buffer.write(mapping)
            buffer.seek(0)
            buffer.readinto(mapping)

    calls = [
        lambda descriptor: os.pread(descriptor, choose_size(), generator.choice([0, choose_size()])),
        lambda descriptor: os.pwrite(descriptor, b"x" * choose_size(), generator.choice([0, choose_size()])),
        lambda descriptor: os.ftruncate(descriptor, choose_size()),
        lambda _: os.truncate(path, choose_size()),
        lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
        lambda descriptor: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED),
        lambda descriptor: os.posix_fallocate(descriptor, 0, choose_size()),
        lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
        lambda _: path.stat(),
        lambda _: path.with_name(f"marker-{os.getpid()}").touch(),
        os.fsync,
        access_mapping,
    ]
    while not is_finished():
        descriptor = None
        for call in [None, *generator.choices(calls, k=4), os.close]:
            start_time = time.monotonic()
            try:
                if call is None:
                    descriptor = os.open(path, generator.choice(all_flags))
                elif descriptor is not None:
                    call(descriptor)
            except ValueError:
                pass  # The file is empty, so it cannot be mapped.
            except OSError as error:
                errors[errno.errorcode[error.errno]] += 1
            call_count, max_seconds = call_count + 1, max(max_seconds, time.monotonic() - start_time)
    return call_count, errors, max_seconds


def race_random_calls(cluster, disturb_mounts):
    paths, is_finished = create_file(cluster, b"x" * MIB), mmap.mmap(-1, 1)
    waits = [start_function(make_random_calls, path, lambda: is_finished[0]) for path in paths * 3]
    disturb_mounts()
    is_finished[0] = 1
    call_counts, errors, durations = zip(*(wait_for_result() for wait_for_result in waits))
    errors = {name: count for name, count in sum(errors, Counter()).items() if name not in EXPECTED_ERRORS}
    is_equal = len({path.read_bytes() for path in paths}) == 1
    return is_equal, errors, f"{is_equal=} {errors=} call_count={sum(call_counts)} max_seconds={max(durations):.1f}"


@register_experiment()
def check_random_calls(cluster):
    """Three processes on each mount use one file in all ways. No call may hang, or fail without a reason."""
    is_equal, errors, summary = race_random_calls(cluster, lambda: time.sleep(2 * RACE_SECONDS))
    return is_equal and not errors, summary


@register_experiment()
def check_random_calls_beside_eviction(cluster):
    """The same, while one mount is stopped for longer than its delegation lasts. Its calls may then fail."""

    def stop_mount():
        time.sleep(RACE_SECONDS)
        os.kill(cluster.processes[0].pid, signal.SIGSTOP)
        time.sleep(EVICTION_SECONDS)
        os.kill(cluster.processes[0].pid, signal.SIGCONT)
        time.sleep(RACE_SECONDS)

    is_equal, errors, summary = race_random_calls(cluster, stop_mount)
    return is_equal and set(errors) <= {"EIO", "ETIMEDOUT"}, summary
