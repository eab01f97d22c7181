#!/usr/bin/env python3
"""In a partition, one user at austin overwrites a byte of a file whose data has not arrived, and keeps it open. While that call waits, a
second user runs `ls -l`, `mkdir` and `flock`, and writes a file through a mapping. Control: the data has arrived.
Right outcome: the second user's calls succeed within 2 s. The write gives EIO, and has no effect, also after the partition."""

import errno
import mmap
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case, wait_until

WRITER_UID = 1000
OTHER_UID = 1001
FILE_BYTES = 6 * MIB
MAX_LATENCY_SECONDS = 2
OUTPUT = b"result\n" * 1000


def edit_file(path: Path, connection: Connection) -> None:
    """Sends the errno of the write, or 0. Closes the file on request."""
    os.setuid(WRITER_UID)
    descriptor, error_number = os.open(path, os.O_WRONLY), 0
    try:
        os.pwrite(descriptor, b"x", FILE_BYTES - 100)
    except OSError as error:
        error_number = error.errno
    connection.send(error_number)
    connection.recv()
    os.close(descriptor)


def write_through_mapping(path: Path) -> None:
    os.setuid(OTHER_UID)
    with path.open("w+b") as file:
        file.truncate(len(OUTPUT))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = OUTPUT


def check_write(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path, content = austin / "database", os.urandom(FILE_BYTES).replace(b"x", b"y")
    run_as_user(OTHER_UID, "mkdir", austin / "home")
    run_as_user(WRITER_UID, "touch", munich / path.name)
    (munich / path.name).write_bytes(content)
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    if IS_CONTROL:
        cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    writer = PROCESS_CONTEXT.Process(target=edit_file, args=(path, child_connection))
    writer.start()
    time.sleep(1)
    start_time = time.monotonic()
    run_as_user(OTHER_UID, "sh", "-ec", "ls -l ..; mkdir new; flock log true; echo line >>log", cwd=austin / "home")
    linker = PROCESS_CONTEXT.Process(target=write_through_mapping, args=(austin / "home" / "output",))
    linker.start()
    linker.join()
    latency, error_number = time.monotonic() - start_time, connection.recv()
    cluster.run_dev("heal")
    cluster.sync_sites()
    connection.send(None)
    writer.join()
    has_edit, has_output = path.read_bytes() != content, (munich / "home" / "output").read_bytes() == OUTPUT
    is_passed = (error_number, has_edit) == ((0, True) if IS_CONTROL else (errno.EIO, False))
    return Result(
        is_passed and has_output and latency < MAX_LATENCY_SECONDS and writer.exitcode == linker.exitcode == 0,
        f"{error_number=}, {has_edit=}, {has_output=}, {latency=:.1f}, {writer.exitcode=}, {linker.exitcode=}",
    )


run_case(check_write, commands=["flock"], needs_root=True)
