#!/usr/bin/env python3
"""A mount opens a file while another mount extends it. After that mount's fsync has returned, the first one uses its handle.
Meanwhile it stats an unrelated file whose inode number is equal modulo 16,381. Control: that file has another number.
Right outcome: sendfile and copy_file_range return the whole file, and a store to its last byte is saved by msync."""

import ctypes
import mmap
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

SIZE_SLOT_COUNT = 16381
PAGE_BYTES = 4096
MS_SYNC = 4
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def create_colliding_files(directory: Path) -> tuple[str, str]:
    def create_file(index: int) -> tuple[str, int]:
        (path := directory / f"file-{index}").touch()
        return path.name, path.stat().st_ino % SIZE_SLOT_COUNT

    names, pool = {}, ThreadPoolExecutor(16)
    for start in range(0, SIZE_SLOT_COUNT + 256, 256):
        for name, slot in list(pool.map(create_file, range(start, start + 256))):
            if names.setdefault(slot, name) != name:
                return names[slot], name
    raise AssertionError("there are more files than slots")


def stat_in_loop(path: Path) -> None:
    # The kernel does not cache the name of an open file.
    with path.open():
        while True:
            path.stat()


def write_on_request(path: Path, connection: Connection) -> None:
    while True:
        content = connection.recv()
        with path.open("wb", buffering=0) as file:
            file.write(content)
            connection.send(None)
            time.sleep(0.0005)
            os.fsync(file.fileno())
        connection.send(None)


def check_sizes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    name, colliding_name = create_colliding_files(other_mount)
    (other_mount / "unrelated").touch()
    connection, writer_connection = PROCESS_CONTEXT.Pipe()
    for _ in range(2):
        PROCESS_CONTEXT.Process(target=stat_in_loop, args=(mount / ("unrelated" if IS_CONTROL else colliding_name),)).start()
    PROCESS_CONTEXT.Process(target=write_on_request, args=(other_mount / name, writer_connection)).start()
    sink, copy = os.open(os.devnull, os.O_WRONLY), os.open(mount / "copy", os.O_WRONLY | os.O_CREAT)
    counts, end_time = Counter(), time.monotonic() + 10
    while time.monotonic() < end_time:
        size, call = random.randrange(1, PAGE_BYTES), random.choice(["sendfile", "copy", "store"])
        connection.send(b"a" * size)
        connection.recv()
        time.sleep(random.uniform(0, 0.001))
        descriptor = os.open(mount / name, os.O_RDWR if call == "store" else os.O_RDONLY)
        connection.recv()
        if call == "sendfile":
            is_right = os.sendfile(sink, descriptor, 0, PAGE_BYTES) == size
        elif call == "copy":
            is_right = os.copy_file_range(descriptor, copy, PAGE_BYTES, 0, 0) == size
        else:
            address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
            # The copy by the kernel gives EFAULT instead of SIGBUS.
            with open("/dev/zero", "rb") as zeros:
                is_stored = LIBC.read(zeros.fileno(), ctypes.c_void_p(address + size - 1), 1) == 1
            is_stored = is_stored and LIBC.msync(ctypes.c_void_p(address), size, MS_SYNC) == 0
            LIBC.munmap(ctypes.c_void_p(address), size)
            call = "confirmed store" if is_stored else "refused store"
            is_right = is_stored and (other_mount / name).read_bytes() == b"a" * (size - 1) + b"\0"
        os.close(descriptor)
        counts[f"{'right' if is_right else 'wrong'} {call}"] += 1
    return Result(not any(key.startswith("wrong") for key in counts), str(sorted(counts.items())))


run_case(check_sizes)
