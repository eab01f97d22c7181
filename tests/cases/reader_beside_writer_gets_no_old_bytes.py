#!/usr/bin/env python3
"""A reader and a writer at austin have a file open, and munich overwrites it. The reader reads, and the writer then edits the file.
Control: the reader does nothing. Right outcome: the reader gets the bytes of munich, or ESTALE beside a writer that has a mapping or has
written. The writer keeps its bytes, and both versions remain. `fstat` by a thread that has only a reader shows the new size."""

import errno
import itertools
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

BASE, REMOTE = b"base;" * 1000, b"munich;" * 2000
EDITED = b"austin" + BASE[6:]
WRITERS = "write_only", "editor", "mapper", "saved_writer"
READS = "read", "fstat", "copy"


def read_file(descriptor: int, call: str, copy_path: Path) -> bytes | None:
    try:
        if call == "copy":
            with copy_path.open("wb") as copy:
                offset = 0
                while byte_count := os.copy_file_range(descriptor, copy.fileno(), 20000, offset):
                    offset += byte_count
            return copy_path.read_bytes()
        return os.pread(descriptor, os.fstat(descriptor).st_size if call == "fstat" else 20000, 0)
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return None


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    rows = {"-".join(row): row for row in itertools.product(WRITERS, READS)}
    reader_thread, readers, writers, mappings, failures = ThreadPoolExecutor(1), {}, {}, {}, []
    for name, (writer, _) in rows.items():
        (austin / name).write_bytes(BASE)
        readers[name] = reader_thread.submit(os.open, austin / name, os.O_RDONLY).result()
        writers[name] = os.open(austin / name, os.O_WRONLY if writer == "write_only" else os.O_RDWR)
        if writer == "mapper":
            mappings[name] = mmap.mmap(writers[name], 0)
            assert mappings[name][:] == BASE
        elif writer == "saved_writer":
            os.pwrite(writers[name], BASE, 0)
            os.fsync(writers[name])
        assert os.pread(readers[name], 20000, 0) == BASE
    cluster.sync_sites()
    for name in rows:
        (munich / name).write_bytes(REMOTE)
    cluster.sync_sites()
    for name, (writer, call) in rows.items():
        for _ in range(0 if IS_CONTROL else 2):
            content = reader_thread.submit(read_file, readers[name], call, austin / "copy").result()
            if content != REMOTE and (content is not None or writer in ("write_only", "editor")):
                failures.append(f"{name}: the reader gets {content and (len(content), content[:7])}")
        if writer != "write_only" and os.pread(writers[name], 20000, 0) != BASE:
            failures.append(f"{name}: read of the writer")
        if name in mappings and mappings.pop(name)[:] != BASE:
            failures.append(f"{name}: mapping of the writer")
        os.pwrite(writers[name], b"austin", 0)
        os.close(writers[name])
    cluster.sync_sites()
    for name in rows:
        if (contents := sorted(path.read_bytes() for path in munich.glob(f"{name}*"))) != [EDITED, REMOTE]:
            failures.append(f"{name}: sizes {list(map(len, contents))}")
    return Result(not failures, f"{failures=}")


run_case(check_reads)
