#!/usr/bin/env python3
"""Editors on two mounts of austin have read a file without a lock, and munich rewrites it. They make random calls, but never read under a
lock, while other handles lock and append. Control: they only extend the file. Right outcome: a version starts with the bytes of munich."""

import errno
import fcntl
import os
import random
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

FILE_COUNT = 200
REMOTE_CONTENT = b"MUNICH!!"
CALLS = {
    "allocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 12),
    "write_tail": lambda descriptor: os.pwrite(descriptor, b"tail", 8),
    "sync": os.fsync,
    "stat": os.fstat,
    "seek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    "overwrite": lambda descriptor: os.pwrite(descriptor, b"E", 0),
    "shorten": lambda descriptor: os.ftruncate(descriptor, 3),
    "empty": lambda descriptor: os.ftruncate(descriptor, 0),
}


def run_step(generator: random.Random, path: Path, editor: int) -> str:
    step = generator.choice(["locked", "locked", "locked", "unlocked", "read", "view", "append"])
    names = generator.choices(list(CALLS)[: 5 if IS_CONTROL else None], k=generator.randint(1, 3))
    if step == "read":
        os.pread(editor, 1, 0)
    elif step in ("view", "append"):
        with path.open("rb" if step == "view" else "ab", buffering=0) as file:
            if generator.random() < 0.7:
                fcntl.flock(file, fcntl.LOCK_SH)
            file.read() if step == "view" else file.write(b"+")
            fcntl.flock(file, fcntl.LOCK_UN)
    else:
        fcntl.flock(editor, fcntl.LOCK_EX if step == "locked" else fcntl.LOCK_UN)
        try:
            for name in names:
                CALLS[name](editor)
        except OSError as error:
            # Another handle relies on the new version.
            if error.errno != errno.ESTALE or step == "locked":
                raise
        fcntl.flock(editor, fcntl.LOCK_UN)
        step += str(names)
    return step


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    generator, munich = random.Random(int(os.environ.get("SEED", "0"))), cluster.get_mount("munich")
    editors: dict[str, list[tuple[Path, int]]] = {f"{index}-": [] for index in range(FILE_COUNT)}
    steps: dict[str, list[str]] = {name: [] for name in editors}

    def run_steps(name: str, step_count: int) -> None:
        for index in generator.choices(range(len(editors[name])), k=step_count):
            path, editor = editors[name][index]
            steps[name].append(f"{index}@{path.parent.name}:{run_step(generator, path, editor)}")

    for name, handles in editors.items():
        (cluster.get_mount("austin") / name).write_bytes(b"o" * 8)
        for _ in range(generator.randint(1, 3)):
            path = cluster.get_mount("austin", generator.randrange(2)) / name
            handles.append((path, os.open(path, os.O_RDWR)))
            os.read(handles[-1][1], 8)
        run_steps(name, generator.randrange(2))
        for _, editor in handles:
            os.fsync(editor)
    cluster.sync_sites()
    for name in editors:
        (munich / name).write_bytes(REMOTE_CONTENT)
        steps[name].append("munich")
    cluster.sync_sites()
    for name, handles in editors.items():
        run_steps(name, 6)
        for _, editor in handles:
            os.close(editor)
    cluster.sync_sites()
    kept_names = {path.name.split(".")[0] for path in munich.iterdir() if path.read_bytes().startswith(REMOTE_CONTENT)}
    failures = [steps[name] for name in editors if name not in kept_names]
    return Result(not failures, f"{len(failures)} of {FILE_COUNT} files have lost the version: {failures[:3]}")


run_case(check_versions)
