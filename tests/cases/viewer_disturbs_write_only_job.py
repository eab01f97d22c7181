#!/usr/bin/env python3
"""A job at austin has written and saved its output through an `O_WRONLY` handle, which it keeps. Munich replaces the content, and a viewer on the
job's mount reads it. The job then continues in one of several ways. Control: the viewer does not read.
Right outcome: the viewer gets munich's bytes, the job succeeds, and one version has its whole output."""

import fcntl
import os
from collections.abc import Callable
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FIRST_PART, SECOND_PART, REMOTE_CONTENT = b"a" * 20_000, b"b" * 100, b"munich\n"


def lock_viewer(_path: Path, _writer: int, viewer: int) -> None:
    fcntl.flock(viewer, fcntl.LOCK_SH)


def enlarge_file(_path: Path, writer: int, _viewer: int) -> None:
    os.ftruncate(writer, os.fstat(writer).st_size + len(SECOND_PART))


def seek_to_end(_path: Path, writer: int, _viewer: int) -> None:
    assert os.lseek(writer, 0, os.SEEK_END) == len(FIRST_PART)


def set_append_flag(_path: Path, writer: int, _viewer: int) -> None:
    fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)


def edit_new_version(path: Path, _writer: int, _viewer: int) -> None:
    assert path.stat().st_size == len(REMOTE_CONTENT)
    editor = os.open(path, os.O_RDWR)
    os.write(editor, b"M")
    os.fsync(editor)


def run_job(cluster: Cluster, prepare_write: Callable[[Path, int, int], None]) -> str | None:
    """Returns a description of the failure, if any."""
    path, remote_path = (cluster.get_mount(site) / prepare_write.__name__ for site in ("austin", "munich"))
    writer = os.open(path, os.O_WRONLY | os.O_CREAT)
    viewer = os.open(path, os.O_RDONLY)
    os.write(writer, FIRST_PART)
    os.fsync(writer)
    cluster.sync_sites()
    remote_path.write_bytes(REMOTE_CONTENT)
    cluster.sync_sites()
    try:
        viewed = REMOTE_CONTENT if IS_CONTROL else os.pread(viewer, 100, 0)
    except OSError as error:
        return f"{path.name}: {error}"

    def continue_job() -> None:
        prepare_write(path, writer, viewer)
        os.write(writer, SECOND_PART)

    job = PROCESS_CONTEXT.Process(target=continue_job)
    job.start()
    job.join(60)
    os.close(writer)
    os.close(viewer)
    cluster.sync_sites()
    contents = [version.read_bytes() for version in remote_path.parent.glob(f"{path.name}*")]
    if viewed == REMOTE_CONTENT and job.exitcode == 0 and FIRST_PART + SECOND_PART in contents:
        return None
    return f"{path.name}: {viewed[:10]=}, exit code {job.exitcode}, sizes {list(map(len, contents))}"


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    steps = (lock_viewer, enlarge_file, seek_to_end, set_append_flag, edit_new_version)
    failures = [failure for step in steps if (failure := run_job(cluster, step))]
    return Result(not failures, f"{failures=}")


run_case(check_jobs)
