"""Mounts by a user other than root, which open their control descriptors by path."""

import os
import select
import subprocess

from fixture import (
    CAN_MAP_DIRECT_HANDLES,
    EXPERIMENTS,
    count_rounds,
    create_file,
    get_outcome,
    map_shared,
    register_experiment,
)

USER = 65534
EXIT_TIMEOUT = 20

for name in "read_paths", "shared_counters", "write_beside_store", "growth_by_both_mounts", "zeros_beside_appender":
    function, options = EXPERIMENTS[name]
    EXPERIMENTS[f"unprivileged_{name}"] = function, {**options, "uid": USER}


@register_experiment(uid=USER)
def check_unprivileged_modes(cluster):
    """The mount may not open the file for reading, or not at all."""
    wrong_counts = {}
    for mode in 0o600, 0o200, 0:
        first, second = (mount / f"{mode:o}" for mount in cluster.mounts)
        reader, writer = os.open(first, os.O_RDWR | os.O_CREAT), os.open(second, os.O_WRONLY)
        os.fchmod(writer, mode)
        wrong_counts[f"{mode:o}"] = 0
        for number in count_rounds():
            content = bytes([1 + number % 255]) * (number * 7919 % 9000)
            os.ftruncate(writer, 0)
            os.pwrite(writer, content, 0)
            os.fsync(writer)
            result = os.lseek(reader, 0, os.SEEK_END), os.pread(reader, 9000, 0)
            wrong_counts[f"{mode:o}"] += result != (len(content), content)
    return not any(wrong_counts.values()), f"by mode: {wrong_counts=}"


@register_experiment(uid=USER)
def check_unprivileged_lazy_unmount(cluster):
    """No path leads to the mount. Only a cached handle may fail, once its file has been shortened."""
    (first, second), (mapped, other_mapped) = create_file(cluster, b"old"), create_file(cluster, bytes(4096), "mapped")
    os.chdir(first.parent)
    reader, words = os.open(first, os.O_RDONLY), map_shared(os.open(mapped, os.O_RDWR), 4096)
    subprocess.run(["fusermount3", "-uz", cluster.mount_points[0]], check=True)
    words[0] = 7
    second.write_bytes(b"longer")
    assert (other_mapped.read_bytes()[0], os.pread(reader, 99, 0)) == (7, b"longer")
    second.write_bytes(b"s")
    outcome = get_outcome(os.pread, reader, 99, 0)
    assert outcome == "EIO" or os.pread(reader, 99, 0) == b"s", outcome
    with open(first.name, "ab") as log:
        log.write(b"aved")
    assert second.read_bytes() == b"saved"
    os.close(reader)
    reader = os.open(first.name, os.O_RDONLY)
    assert os.pread(reader, 99, 0) == b"saved"
    second.write_bytes(b"new")
    later_outcome = get_outcome(os.pread, reader, 99, 0)
    is_right = later_outcome == "EIO" and not CAN_MAP_DIRECT_HANDLES or os.pread(reader, 99, 0) == b"new"
    return is_right, f"the earlier handle gave {outcome}, and a later one {later_outcome}"


@register_experiment(uid=USER)
def check_unprivileged_unmount(cluster):
    first, second = create_file(cluster, b"data")
    descriptor, process = os.open(first, os.O_RDONLY), os.pidfd_open(cluster.processes[0].pid)
    for number in count_rounds():
        os.truncate(second, number)
        assert os.lseek(descriptor, 0, os.SEEK_END) == number
    os.close(descriptor)
    status = subprocess.run(["fusermount3", "-u", cluster.mount_points[0]], check=False).returncode
    has_exited = bool(select.select([process], [], [], EXIT_TIMEOUT)[0])
    return status == 0 and has_exited, f"{status=} {has_exited=}"
