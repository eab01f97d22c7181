#!/usr/bin/env python3
"""A job at austin has written and saved its output through an `O_WRONLY` handle, which it keeps. Munich replaces the content, and a viewer on the
job's mount reads it. Each step then checks one call. Control: the viewer does not read.
Right outcome: the job notices nothing, and `fstat` of the viewer's handle agrees with its `read`."""

import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

FIRST_PART, REMOTE_CONTENT = b"a" * 20_000, b"munich\n"


def append_to_stdout(writer: int, _viewer: int) -> bytes:
    subprocess.run("echo warning >>/dev/stdout", shell=True, stdout=writer, check=True)
    os.lseek(writer, 0, os.SEEK_END)
    return FIRST_PART + b"warning\n"


def keep_stdout_appender(writer: int, _viewer: int) -> bytes:
    appender = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_APPEND)
    try:
        os.write(appender, b"warning\n")
        os.lseek(writer, 0, os.SEEK_END)
        os.write(writer, b"more\n")
    finally:
        os.close(appender)
    return FIRST_PART + b"warning\nmore\n"


def write_through_reopened_viewer(_writer: int, viewer: int) -> bytes:
    editor = os.open(f"/proc/self/fd/{viewer}", os.O_WRONLY)
    os.write(editor, b"A")
    os.fsync(editor)
    return b"A" + FIRST_PART[1:]


def seek_to_hole(writer: int, _viewer: int) -> bytes:
    offset = os.lseek(writer, 0, os.SEEK_HOLE)
    assert offset == len(FIRST_PART), f"SEEK_HOLE gives {offset}"
    return FIRST_PART


def stat_in_other_thread(_writer: int, viewer: int) -> bytes:
    size = ThreadPoolExecutor().submit(os.fstat, viewer).result().st_size
    assert size == (len(FIRST_PART) if IS_CONTROL else len(os.pread(viewer, 1 << 20, 0))), f"fstat gives {size}"
    return FIRST_PART


def count_in_child(_writer: int, viewer: int) -> bytes:
    size = int(subprocess.check_output(["wc", "-c"], stdin=viewer))
    assert IS_CONTROL or size == len(REMOTE_CONTENT), f"wc -c gives {size}"
    return FIRST_PART


def run_job(cluster: Cluster, step: Callable[[int, int], bytes]) -> str | None:
    path, remote_path = (cluster.get_mount(site) / step.__name__ for site in ("austin", "munich"))
    writer = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(writer, FIRST_PART)
    os.fsync(writer)
    viewer = ThreadPoolExecutor().submit(os.open, path, os.O_RDONLY).result()
    cluster.sync_sites()
    remote_path.write_bytes(REMOTE_CONTENT)
    cluster.sync_sites()
    try:
        if not IS_CONTROL:
            os.pread(viewer, 100, 0)
    except OSError as error:
        print(f"{path.name}: viewer: {error}")
        if step in (stat_in_other_thread, count_in_child):
            return None
    try:
        expected = step(writer, viewer) + b"end\n"
        os.write(writer, b"end\n")
    except (OSError, AssertionError, subprocess.CalledProcessError) as error:
        return f"{path.name}: {error}"
    finally:
        os.close(writer)
    cluster.sync_sites()
    contents = [version.read_bytes() for version in remote_path.parent.glob(f"{path.name}*")]
    return None if expected in contents else f"{path.name}: {[(len(content), content[-20:]) for content in contents]}"


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    steps = (append_to_stdout, keep_stdout_appender, write_through_reopened_viewer, seek_to_hole, stat_in_other_thread, count_in_child)
    failures = [failure for step in steps if (failure := run_job(cluster, step))]
    return Result(not failures, f"{failures=}")


run_case(check_jobs)
