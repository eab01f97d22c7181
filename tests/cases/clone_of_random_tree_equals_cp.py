#!/usr/bin/env python3
"""Root builds the same random trees on a mount and on a local disk, with several owners, modes, special files, and hard and symbolic
links. Root or their only owner copies them with `pandofs clone` and `cp -a`, also in the form `SOURCE/.`.
Right outcome: each clone equals the local copy. `SEED` selects other trees."""

import os
import random
from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case

FIRST_SEED, TREE_COUNT, STEP_COUNT, USER_UID = int(os.environ.get("SEED", "0")), 8, 60, 1001
NAMES = [os.fsdecode(name) for name in (b"a", b"b c", b"\xe4", b"-\n", b"x" * 255)]


def create_tree(top: Path, generator: random.Random, ids: list[int]) -> None:
    top.mkdir()
    directories, files = [top], [top / "first"]
    files[0].write_text("first")
    for _ in range(STEP_COUNT):
        path, step = generator.choice(directories) / generator.choice(NAMES), generator.randrange(7)
        if os.path.lexists(path):
            continue
        if step < 2:
            path.mkdir()
        elif step < 4:
            path.write_bytes(generator.randbytes(generator.choice([0, 10, 100_000])))
        elif step == 4:
            path.symlink_to(generator.choice(["../a", "/absent", "."]))
        elif step == 5:
            os.link(generator.choice(files), path, follow_symlinks=False)
        else:
            os.mkfifo(path)
        (directories if step < 2 else files).append(path)
    for path in files + directories:
        os.lchown(path, generator.choice(ids), generator.choice(ids))
        if not path.is_symlink():
            path.chmod(generator.choice([0o700, 0o755, 0o555, 0o1777, 0o2750] if path.is_dir() else [0o400, 0o644, 0o4755, 0o660]))
        os.utime(path, ns=(0, generator.randrange(2**60)), follow_symlinks=False)


def describe_tree(top: Path) -> dict[Path, object]:
    paths = [top] + sorted(Path(parent, name) for parent, directories, files in os.walk(top) for name in directories + files)
    first_paths: dict[int, Path] = {}

    def describe_file(path: Path) -> object:
        status = path.lstat()
        content = path.readlink() if path.is_symlink() else path.is_file() and hash(path.read_bytes())
        first_path = first_paths.setdefault(status.st_ino, path.relative_to(top))
        return status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, first_path, content

    return {path.relative_to(top): describe_file(path) for path in paths}


def check_clones(work_directory: Path) -> Result:
    mount, differences = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin"), []
    for seed in range(FIRST_SEED, FIRST_SEED + TREE_COUNT):
        uid, fills_directory, copies = USER_UID * (seed % 2), seed % 4 >= 2, []
        for parent, command in (mount, [BINARY, "clone"]), (work_directory, ["cp", "-a"]):
            directory = parent / f"tree-{seed}"
            directory.mkdir()
            os.chown(directory, uid, uid)
            create_tree(directory / "source", random.Random(seed), [uid] if uid else [0, 1001, 1002])
            if fills_directory:
                run_as_user(uid, "mkdir", "copy", cwd=directory)
            run_as_user(uid, *command, "source/." if fills_directory else "source", "copy", cwd=directory)
            copies.append(describe_tree(directory / "copy"))
        clone, expected = copies
        differences += [(seed, path, clone.get(path), expected.get(path)) for path in clone | expected if clone.get(path) != expected.get(path)]
    return Result(not differences, f"{TREE_COUNT} trees, {differences[:3]=}")


run_case(check_clones, needs_root=True)
