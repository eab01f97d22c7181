#!/usr/bin/env python3
"""A program at austin appends a record to each of 100 logs, by one writev of 1,000 buffers, while another process of its mount calls mkdir. munich
appends a byte once it sees data. There is no fault. Control: no mkdir. Right outcome: no file has a byte of munich inside a record."""

import itertools
import os
import re
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

LOG_COUNT = 100
BUFFERS = [b"<"] + [b"a"] * 998 + [b">"]


def create_directories(mount: Path) -> None:
    for index in itertools.count():
        (mount / "busy" / str(index)).mkdir(parents=True)


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = (cluster.get_mount(site) for site in ("austin", "munich"))

    def append_byte(path: Path) -> None:
        while not path.stat().st_size:
            pass
        with path.open("ab") as file:
            file.write(b"m")

    for index in range(LOG_COUNT):
        (austin / f"log-{index}").touch()
    cluster.sync_sites()
    noise = PROCESS_CONTEXT.Process(target=create_directories, args=(austin,))
    if not IS_CONTROL:
        noise.start()
    for index in range(LOG_COUNT):
        appender = PROCESS_CONTEXT.Process(target=append_byte, args=(munich / f"log-{index}",))
        appender.start()
        descriptor = os.open(austin / f"log-{index}", os.O_WRONLY | os.O_APPEND)
        assert os.writev(descriptor, BUFFERS) == len(BUFFERS)
        os.close(descriptor)
        appender.join()
    if not IS_CONTROL:
        noise.kill()
    cluster.sync_sites()
    contents = [path.read_bytes() for path in austin.glob("log*")]
    split_count = sum(bool(re.search(rb"<a*m", content)) for content in contents)
    partial_count = sum(content.endswith(b"a") for content in contents)
    summary = f"of {len(contents)} files, {split_count} have munich's byte inside a record, and {partial_count} end inside one"
    return Result(not split_count and not partial_count, summary)


run_case(check_records)
