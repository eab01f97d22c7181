#!/usr/bin/env python3
"""Prints what the kernel tells a FUSE server about some system calls. It needs root, and two processors. See README.md."""

import ctypes
import mmap
import multiprocessing
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from server import LIBC, Request, Server

CLONE_NEWNS, MS_RECURSIVE_PRIVATE, IN_ALL_EVENTS = 0x20000, 0x44000, 0xFFF
AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x2000, 0x4000, 0x7FF
PROCESS_CONTEXT = multiprocessing.get_context("fork")
Steps = Callable[[Path], Iterator[str]]


def describe_request(request: Request) -> str:
    """Has every field by which two requests of one kind and thread can differ here."""
    if request.name == "GETATTR":
        return "GETATTR(flags={}, handle={})".format(*struct.unpack("I4xQ", request.body))
    if request.name == "WRITE":
        return "WRITE(offset={}, write_flags={}, open_flags={:#o})".format(*struct.unpack_from("8xQ4xI8xI", request.body))
    return request.name


def trace_steps(server: Server, steps: Steps, prepare_step: Callable[[str], None] = lambda _: None) -> None:
    """Runs `steps` in a child process, and prints the requests since the previous step with each text that it yields."""

    def run_steps(connection: Connection) -> None:
        for text in steps(server.path):
            connection.send(text)
            connection.recv()
        connection.send(None)

    connection, child_connection = PROCESS_CONTEXT.Pipe()
    child = PROCESS_CONTEXT.Process(target=run_steps, args=(child_connection,))
    child.start()
    child_connection.close()
    with closing(server):
        while text := connection.recv():
            requests, server.requests = server.requests, []
            if not text.startswith("setup"):
                names = [describe_request(request) for request in requests]
                print(f"  {text}: {' '.join(names) or 'no request'}", flush=True)
            prepare_step(text)
            connection.send(None)
        child.join()


@contextmanager
def create_loop_device() -> Iterator[str]:
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(1 << 20)
        device = subprocess.check_output(["losetup", "--find", "--show", image.name], text=True).strip()
        try:
            yield device
        finally:
            subprocess.run(["losetup", "--detach", device], check=True)


def probe_syncfs() -> None:
    def sync_write(root: Path) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_WRONLY)
        os.write(descriptor, b"new")
        yield "setup"
        yield f"syncfs after a write returns {LIBC.syncfs(descriptor)}"

    def sync_store(root: Path) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 4096)
        mapping[0] = 1
        yield "setup"
        start_time = time.monotonic()
        LIBC.syncfs(descriptor)
        duration = time.monotonic() - start_time
        time.sleep(1.5)
        yield f"syncfs with a dirty page, whose write-back takes 1 s, returns after {duration:.2f} s"

    server = Server()
    time.sleep(0.2)
    print("  protocol version {}.{}".format(*struct.unpack_from("II", server.requests[0].body)))
    trace_steps(server, sync_write)
    server = Server()
    server.write_back_delay = 1
    trace_steps(server, sync_store)
    with create_loop_device() as device:
        print("  as fuseblk:")
        trace_steps(Server(device=device), sync_write)


def probe_permission_checks() -> None:
    def check_directory(root: Path) -> Iterator[str]:
        path = f"/proc/self/fd/{os.open(root / 'directory', os.O_PATH)}"
        yield "setup"
        yield f"stat gives mode {os.stat(path).st_mode & 0o777:o}"
        yield f"access(R_OK) gives {os.access(path, os.R_OK)}"
        yield f"inotify_add_watch gives {LIBC.inotify_add_watch(LIBC.inotify_init(), path.encode(), IN_ALL_EVENTS) >= 0}"
        os.stat(f"{path}/file")
        yield "stat of a file in it"
        os.setuid(65534)
        yield f"inotify_add_watch by another user gives {LIBC.inotify_add_watch(LIBC.inotify_init(), path.encode(), 2) >= 0}"

    for options in "default_permissions", "":
        print(f"  with {options=}:")
        trace_steps(Server(options=options), check_directory)


def probe_shared_pages() -> None:
    def read_file(root: Path) -> Iterator[str]:
        reader, editor = (os.open(root / "file", flags) for flags in (os.O_RDONLY, os.O_RDWR))
        mapping = mmap.mmap(editor, 3)
        assert mapping[:] == os.pread(reader, 3, 0)
        yield "setup"
        yield f"fstat of the reader gives size {os.fstat(reader).st_size}"
        yield f"fstat of the editor gives size {os.fstat(editor).st_size}"
        yield "setup of a new version"
        yield f"the reader reads {os.pread(reader, 3, 0)!r}"
        yield f"the editor's mapping then has {mapping[:]!r}"

    def replace_content(text: str) -> None:
        if "new version" in text:
            server.content = b"new"
            server.drop_pages(server.file_node)

    server = Server(b"old")
    trace_steps(server, read_file, replace_content)


def probe_running_program() -> None:
    def run_program(root: Path, change: str) -> Iterator[str]:
        reader = os.open(root / "sleep", os.O_RDONLY)
        program = subprocess.Popen([root / "sleep", "2"])
        time.sleep(1)
        yield f"setup of a new {change}"
        os.stat(root / "sleep")
        name, content = os.path.basename(os.readlink(f"/proc/{program.pid}/exe")), os.pread(reader, 4, 0)
        status = program.wait()
        yield "setup"
        print(f"  after a new {change}: /proc/PID/exe is {name!r}, an earlier handle reads {content!r}, exit {status=}", flush=True)

    def apply_change(text: str) -> None:
        if "new version" in text:
            server.content = b"new"
            server.drop_pages(server.file_node)
        server.file_node += "new node" in text

    for change in "version", "node":
        server = Server(Path("/bin/sleep").read_bytes())
        trace_steps(server, partial(run_program, change=change), apply_change)


def probe_per_call_append() -> None:
    def write_line(root: Path) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_WRONLY)
        yield "setup"
        os.pwrite(descriptor, b"line", 3)
        yield "pwrite at the kernel's size"
        os.pwritev(descriptor, [b"line"], 0, os.RWF_APPEND)
        yield "pwritev2 with RWF_APPEND, 4 bytes later"

    trace_steps(Server(b"old"), write_line)


def probe_waiting_edit() -> None:
    def read_size(root: Path, name: str) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_WRONLY if name == "direct write" else os.O_RDWR)
        edit = partial(os.ftruncate, descriptor, 2) if name == "truncation" else partial(os.pwrite, descriptor, b"x", 3)
        future = ThreadPoolExecutor().submit(edit)
        time.sleep(0.2)
        yield "setup of a new size"
        status = ctypes.create_string_buffer(256)
        read_status = partial(LIBC.statx, descriptor, b"")
        # The update can wait for the page of the write.
        ThreadPoolExecutor().submit(read_status, AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, status)
        time.sleep(0.2)
        read_status(AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, status)
        yield f"during a {name}, a reply with size 100 leaves size {struct.unpack_from('40xQ', status)[0]}"
        yield "setup of the reply"
        future.exception()

    def apply_step(text: str) -> None:
        if "new size" in text:
            server.content = bytes(100)
        elif "the reply" in text:
            server.fail_held_requests()

    for name in "direct write", "cached write", "truncation":
        server = Server(b"old")
        server.held_names = {"WRITE", "SETATTR"}
        trace_steps(server, partial(read_size, name=name), apply_step)


def probe_stopped_server() -> None:
    def read_mode(root: Path) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_PATH)
        yield "setup"
        start_time = time.monotonic()
        os.fstat(descriptor)
        duration = time.monotonic() - start_time
        os.fstat(descriptor)
        yield f"two calls of fstat, whose first reply is sent {duration:.1f} s after its timeout of 0.1 s was chosen"

    server = Server()
    server.attribute_timeout, server.attribute_delay = 0.1, 0.7
    trace_steps(server, read_mode)


def probe_late_reply() -> None:
    *other_processors, busy_processor = sorted(os.sched_getaffinity(0))

    def read_mode(root: Path) -> Iterator[str]:
        descriptor = os.open(root / "file", os.O_PATH)
        os.sched_setaffinity(0, {busy_processor})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        yield "setup"
        start_time = time.monotonic()
        # The child gets the processor as soon as the parent waits for its reply, and keeps it.
        if os.fork() == 0:
            while time.monotonic() < start_time + 0.7:
                pass
            os._exit(0)
        os.fstat(descriptor)
        duration = time.monotonic() - start_time
        os.fstat(descriptor)
        yield f"two calls of fstat, {duration:.1f} s and 0 s after a reply with a timeout of 0.1 s"

    os.sched_setaffinity(0, other_processors)
    server = Server()
    server.attribute_timeout = 0.1
    trace_steps(server, read_mode)


assert LIBC.unshare(CLONE_NEWNS) == 0 and LIBC.mount(None, b"/", None, MS_RECURSIVE_PRIVATE, None) == 0
print(f"Linux {os.uname().release}")
for probe in (
    probe_syncfs,
    probe_permission_checks,
    probe_shared_pages,
    probe_running_program,
    probe_per_call_append,
    probe_waiting_edit,
    probe_stopped_server,
    probe_late_reply,
):
    print(probe.__name__.removeprefix("probe_"), flush=True)
    probe()
