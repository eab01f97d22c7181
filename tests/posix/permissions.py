#!/usr/bin/env python3
"""Makes the same seeded calls on a local directory and on mounts of one site, as users with various groups, capabilities
and user namespaces. Each result, and the resulting owner, group and mode, must be equal. Needs root.

Usage: permissions.py SEED CALL_COUNT LOCAL_DIRECTORY MOUNT...
"""

import collections
import ctypes
import errno
import multiprocessing
import os
import random
import shutil
import socket
import stat
import sys
from pathlib import Path

CHOWN, DAC_OVERRIDE, DAC_READ_SEARCH, FOWNER, FSETID, SYS_ADMIN, MKNOD = 0, 1, 2, 3, 4, 21, 27
CAPABILITIES = [CHOWN, DAC_OVERRIDE, DAC_READ_SEARCH, FOWNER, FSETID, SYS_ADMIN, MKNOD]
CAPABILITY_VERSION = 0x20080522
PR_SET_KEEPCAPS, CLONE_NEWUSER, IN_ATTRIB = 8, 0x10000000, 4
IDS = [0, 1001, 1002, 1003]
CALLS_PER_TREE = 150
# The first letter of a name is the kind of file that the tree starts with.
DIRECTORIES = ["d0", "d1", "d0/d2"]
NAMES = ["f0", "f1", "p", "s", "l", "new"]
PATHS = DIRECTORIES + [f"{directory}/{name}" for directory in DIRECTORIES for name in NAMES]

libc = ctypes.CDLL(None, use_errno=True)
open_files = {}
User = collections.namedtuple("User", "uid groups capabilities mapped_ids", defaults=[(), (), None])
ROOT = User(0, capabilities=None)
USERS = [
    ROOT,
    User(1001),
    User(1002, groups=[1001]),
    User(1003, groups=[0, 1002]),
    User(0),
    User(1001, capabilities=None, mapped_ids=[1001]),
    User(1002, capabilities=None, mapped_ids=[1002, 1003]),
    User(0, capabilities=None, mapped_ids=[0, 1001]),
    *(User(1003, capabilities=[capability]) for capability in CAPABILITIES),
    *(User(0, capabilities=set(CAPABILITIES) - {capability}) for capability in (FOWNER, FSETID, SYS_ADMIN)),
]


def check_status(status):
    if status < 0:
        raise OSError(ctypes.get_errno(), "libc call failed")
    return status


def open_file(path, flags, mode=0):
    os.close(os.open(path, flags | os.O_NONBLOCK, mode))


def write_file(path):
    with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as file:
        file.write(b"x")


def keep_file_open(path):
    """Replaces the descriptor that this user has in this tree."""
    if stat.S_ISREG(os.stat(path).st_mode):
        open_files[os.path.basename(os.getcwd()), is_in_mount()] = open(os.open(path, os.O_RDWR), "r+b", buffering=0)


def write_open_file():
    if file := open_files.get((os.path.basename(os.getcwd()), is_in_mount())):
        file.write(b"x")
        os.fsync(file.fileno())


def is_in_mount():
    return not os.getcwd().startswith(f"{sys.argv[3]}/permissions-")


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(path)


def connect_socket(path):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(path)


def watch_path(path):
    descriptor = check_status(libc.inotify_init())
    try:
        check_status(libc.inotify_add_watch(descriptor, path.encode(), IN_ATTRIB))
    finally:
        os.close(descriptor)


def execute_file(path):
    """No file of the tree is a program, so a permitted call fails too."""
    try:
        os.execv(path, [path])
    except OSError as error:
        if error.errno not in (errno.ENOEXEC, errno.ETXTBSY):
            raise


def create_device(path, mode):
    """Removes it again, because only the mounts refuse to open devices."""
    os.mknod(path, stat.S_IFBLK | mode, os.makedev(240, 1))
    description = describe_inode(path)
    os.unlink(path)
    return description


def describe_inode(path):
    status = os.lstat(path)
    return oct(status.st_mode), status.st_uid, status.st_gid


def list_directory(path):
    return sorted(os.listdir(path))


def list_xattrs(path):
    return sorted(os.listxattr(path))


def set_times(path, is_explicit):
    os.utime(path, (1, 1) if is_explicit else None)


def generate_mode(generator):
    permissions = generator.getrandbits(9) | generator.getrandbits(9) if generator.random() < 0.8 else 0o777
    return permissions | (generator.getrandbits(3) << 9 if generator.random() < 0.4 else 0)


def generate_call(generator, path):
    """Returns a function and its arguments."""
    choose, mode, other_path = generator.choice, generate_mode(generator), generator.choice(PATHS)
    xattr_name = choose(["user.a", "trusted.a"])
    open_flags = choose([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]) | choose([0, 0, os.O_TRUNC, os.O_CREAT, os.O_NOATIME])
    return choose([
        (open_file, path, open_flags, mode), (open_file, path, open_flags, mode), (write_file, path),
        (os.truncate, path, 1), (execute_file, path), (os.access, path, generator.getrandbits(3)),
        (describe_inode, path), (list_directory, path), (os.chdir, path), (os.readlink, path),
        (keep_file_open, path), (write_open_file,), (connect_socket, path), (watch_path, path),
        (os.chmod, path, mode), (os.chmod, path, mode), (set_times, path, choose([False, True])),
        (os.lchown, path, choose(IDS), -1), (os.lchown, path, choose([-1, *IDS]), choose([-1, *IDS])),
        (os.getxattr, path, xattr_name), (list_xattrs, path),
        (os.setxattr, path, xattr_name, b"value"), (os.removexattr, path, xattr_name),
        (os.mkdir, path, mode), (os.mkfifo, path, mode), (create_device, path, mode),
        (os.link, path, f"{choose(DIRECTORIES)}/new"), (os.rename, path, other_path), (os.unlink, path), (os.rmdir, path),
    ])


def switch_user(user, connection):
    os.setgroups(list(user.groups))
    os.setgid(user.uid)
    check_status(libc.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0))
    os.setuid(user.uid)
    if user.capabilities is not None:
        bits = sum(1 << capability for capability in user.capabilities)
        check_status(libc.capset((ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)(bits, bits)))
    if user.mapped_ids:
        check_status(libc.unshare(CLONE_NEWUSER))
    connection.send(None)


def serve_calls(user, connection):
    switch_user(user, connection)
    while True:
        root, (function, *arguments) = connection.recv()
        os.chdir(root)
        try:
            connection.send(function(*arguments))
        except OSError as error:
            connection.send(errno.errorcode[error.errno])


def start_user(user):
    """Returns a function that makes a call as `user`."""
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.get_context("fork").Process(target=serve_calls, args=(user, child_connection), daemon=True)
    process.start()
    child_connection.close()
    connection.recv()
    if user.mapped_ids:
        for name in "uid_map", "gid_map":
            Path(f"/proc/{process.pid}/{name}").write_text("".join(f"{id} {id} 1\n" for id in user.mapped_ids))

    def make_call(root, call):
        connection.send((root, call))
        return connection.recv()

    return make_call


def list_setup_calls(generator):
    for path in PATHS:
        creation = {
            "d": (os.mkdir, path), "f": (open_file, path, os.O_CREAT), "p": (os.mkfifo, path),
            "s": (bind_socket, path), "l": (os.symlink, "f0", path), "n": None,
        }[os.path.basename(path)[0]]
        if creation:
            yield creation
            yield os.lchown, path, generator.choice(IDS), generator.choice(IDS)
            yield os.chmod, path, generate_mode(generator)


def compare_tree(generator, callers, local_root, mount_roots, denial_counts):
    history = []

    def compare_call(user_index, mount_root, call):
        expected, actual = (callers[user_index](root, call) for root in (local_root, mount_root))
        history.append(f"{USERS[user_index]} in {mount_root}: {call[0].__name__}{call[1:]} = {expected}")
        if actual != expected:
            sys.exit("\n".join([*history[-20:], f"but the mount gave {actual}"]))
        return expected

    for root in local_root, mount_roots[0]:
        root.mkdir(mode=0o777)
    for call in list_setup_calls(generator):
        compare_call(0, mount_roots[0], call)
    path = PATHS[0]
    for _ in range(CALLS_PER_TREE):
        # Repeating a path lets a call meet what the kernel has cached before another mount's change.
        path = generator.choice(PATHS) if generator.random() < 0.3 else path
        call, mount_root = generate_call(generator, path), generator.choice(mount_roots)
        denial_counts[compare_call(generator.randrange(len(USERS)), mount_root, call) in ("EACCES", "EPERM")] += 1
        compare_call(0, mount_root, (describe_inode, path))
    for path in PATHS:
        compare_call(0, generator.choice(mount_roots), (describe_inode, path))
    shutil.rmtree(local_root)


def check_new_owners(callers, mounts):
    """The kernel of the second mount has cached each name when the first mount changes its owner."""
    new_owner = USERS.index(User(1001))
    for index, creation in enumerate([os.mkdir, os.mkfifo, os.mknod] * 3):
        name = f"owner-{os.getpid()}-{index}"
        creation(f"{mounts[0]}/{name}")
        for _ in range(50):
            os.path.exists(f"{mounts[-1]}/{name}/child")
        os.chown(f"{mounts[0]}/{name}", 1001, 1001)
        assert callers[new_owner](mounts[-1], (os.chmod, name, 0o700)) is None, f"the new owner of {name} was refused"


def main(seed, call_count, local_directory, *mounts):
    os.umask(0)
    generator, denial_counts = random.Random(int(seed)), collections.Counter()
    callers = [start_user(user) for user in USERS]
    check_new_owners(callers, mounts)
    for index in range(int(call_count) // CALLS_PER_TREE):
        local_root, *mount_roots = (Path(root, f"permissions-{seed}-{index}") for root in (local_directory, *mounts))
        compare_tree(generator, callers, local_root, mount_roots, denial_counts)
    print(f"{denial_counts.total()} equal results, of which {denial_counts[True]} were denials")
    assert min(denial_counts[False], denial_counts[True]) > denial_counts.total() // 10


main(*sys.argv[1:])
