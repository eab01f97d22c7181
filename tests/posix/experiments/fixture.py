"""Starts the mounts of an experiment, and runs its functions in child processes."""

import ctypes
import errno
import itertools
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import time
import traceback
from pathlib import Path

EXPERIMENTS = {}
RACE_SECONDS = float(os.environ.get("RACE_SECONDS", "3"))
MOUNT_TIMEOUT = 120
LIBC = ctypes.CDLL(None, use_errno=True)
READ, WRITE = range(2)
APPEND = os.O_WRONLY | os.O_APPEND
MIB = 1 << 20
MNT_FORCE, MNT_DETACH = 1, 2
CAN_MAP_DIRECT_HANDLES = [int(number) for number in re.findall(r"\d+", os.uname().release)[:2]] >= [6, 6]
PID_NAMESPACE = "unshare --pid --fork --kill-child"


def build_calls():
    with tempfile.TemporaryDirectory() as directory:
        library, source = f"{directory}/calls.so", Path(__file__).with_name("calls.c")
        subprocess.run(["gcc", "-shared", "-fPIC", source, "-o", library, "-luring", "-laio"], check=True)
        return ctypes.CDLL(library)


CALLS = build_calls()


def register_experiment(**options):
    def register_function(function):
        EXPERIMENTS[function.__name__.removeprefix("check_")] = function, options
        return function

    return register_function


def prepare_user(directory, uid):
    """Returns copies of the binary, and of what a mount needs from the cluster `directory`, that belong to `uid`."""
    copy = directory.parent / f"user-{uid}"
    if not copy.exists():
        (copy / "certificates").mkdir(parents=True)
        shutil.copy(os.environ["PANDOFS"], copy / "pandofs")
        for name in "cluster.toml", *(f"certificates/{name}" for name in ("authority.pem", "client.pem", "client.key")):
            shutil.chown(shutil.copy(directory / name, copy / name), uid)
        for path in directory, directory / "mounts":
            path.chmod(0o755)
    return copy / "pandofs", copy


class Cluster:
    """New mounts of the running cluster in `directory`. `mounts` has their paths of one new directory."""

    def __init__(self, directory, name, mount_count=2, command_prefix="", uid=0):
        self.uid = uid
        self.mount_points = [directory / "mounts" / f"{name}-{index}" for index in range(mount_count)]
        self.mounts, self.processes = [path / name for path in self.mount_points], []
        binary, cluster_path = prepare_user(directory, uid) if uid else (os.environ["PANDOFS"], directory)
        command = [*command_prefix.split(), binary, "mount", "--cluster", cluster_path, "--site", "austin"]
        for path in self.mount_points:
            path.mkdir()
            os.chown(path, uid, uid)
            log = (directory / "logs" / f"{path.name}.log").open("w")
            options = {"user": uid, "group": uid, "extra_groups": [], "cwd": "/"} if uid else {}
            self.processes.append(subprocess.Popen([*command, "--foreground", path], stderr=log, **options))

    def run_function(self, function):
        """Call in a child process, which becomes the owner of the mounts."""
        os.setgid(self.uid)
        os.setuid(self.uid)
        self.wait_for_mounts()
        return function(self)

    def wait_for_mounts(self):
        deadline = time.monotonic() + MOUNT_TIMEOUT
        while not all(path.is_mount() for path in self.mount_points):
            assert time.monotonic() < deadline, f"a mount does not exist after {MOUNT_TIMEOUT} s"
            time.sleep(0.02)
        self.mounts[0].mkdir()

    def close(self):
        for path in self.mount_points:
            LIBC.umount2(bytes(path), MNT_FORCE | MNT_DETACH)
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait(MOUNT_TIMEOUT)


def count_rounds():
    deadline = time.monotonic() + RACE_SECONDS
    return itertools.takewhile(lambda number: number == 1 or time.monotonic() < deadline, itertools.count(1))


def create_file(cluster, content, name="file"):
    paths = [mount / name for mount in cluster.mounts]
    paths[-1].write_bytes(content)
    return paths


def get_outcome(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def map_shared(descriptor, length):
    """Unlike the module `mmap`, this closes no duplicate of `descriptor`, which would write the pages back."""
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    if address == 2**64 - 1:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return (ctypes.c_int64 * (length // 8)).from_address(address)


def read_counter(descriptor, offset=0):
    return struct.unpack("q", os.pread(descriptor, 8, offset))[0]


def count_zero_reads(path):
    descriptor, zero_count = os.open(path, os.O_RDONLY), 0
    for read_count in count_rounds():
        zero_count += b"\0" in os.pread(descriptor, 65536, 0)
    return zero_count, read_count


def start_function(function, *arguments):
    """Runs `function` in a child process. Returns a function that waits for its result or exception."""
    receiver, sender = multiprocessing.Pipe(False)
    pid = os.fork()
    if pid == 0:
        try:
            sender.send(function(*arguments))
        except BaseException as error:  # noqa: BLE001
            error.add_note(traceback.extract_tb(error.__traceback__)[-1].line)
            sender.send(error)
        os._exit(0)
    sender.close()

    def wait_for_result(timeout=None):
        if not receiver.poll(timeout):
            os.kill(pid, signal.SIGKILL)
            raise TimeoutError(f"no result after {timeout} s")
        try:
            result = receiver.recv()
        except EOFError:
            raise ChildProcessError(f"wait status {os.waitpid(pid, 0)[1]}") from None
        os.waitpid(pid, 0 if timeout is None else os.WNOHANG)
        if isinstance(result, BaseException):
            raise result
        return result

    return wait_for_result


def run_concurrently(*functions):
    return [wait_for_result() for wait_for_result in [start_function(function) for function in functions]]
