"""The steps of scripts/bench-snapshots. Its arguments are the binary, the cluster directory and the file count."""

import hashlib
import json
import os
import random
import shutil
import stat
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
WORKER_COUNT = 16
FILES_PER_DIRECTORY = 100
# One file in ten is in this directory, which is therefore split.
SHARED_DIRECTORY = "shared"


def create_directory(top: Path, index: int) -> None:
    generator, directory = random.Random(index), top / f"group{index // 30}" / f"module{index}"
    directory.mkdir(parents=True)
    for number in range(FILES_PER_DIRECTORY):
        path = top / SHARED_DIRECTORY / f"{index}-{number}" if number % 10 == 9 else directory / str(number)
        if number % 50 == 1:
            path.hardlink_to(directory / "0")
        elif number % 50 == 2:
            path.symlink_to("0")
        else:
            path.write_bytes(generator.randbytes(min(int(generator.lognormvariate(7, 1.5)), 1 << 20)))
        if number % 10 == 0:
            os.setxattr(path, "user.seed", generator.randbytes(8))
            os.chown(path, generator.randrange(1000, 1010), generator.randrange(1000, 1010))
            path.chmod(generator.choice([0o400, 0o640, 0o755]))


def describe_file(path: Path) -> tuple[object, ...]:
    status = path.lstat()
    content = hashlib.sha256(path.read_bytes()).digest() if stat.S_ISREG(status.st_mode) else None
    target = path.readlink() if stat.S_ISLNK(status.st_mode) else None
    xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
    return status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, status.st_nlink, content, target, xattrs


def describe_tree(pool: ProcessPoolExecutor, top: Path) -> dict[Path, tuple[object, ...]]:
    paths = [top, *top.rglob("*")]
    descriptions = pool.map(describe_file, paths, chunksize=FILES_PER_DIRECTORY)
    return {path.relative_to(top): description for path, description in zip(paths, descriptions, strict=True)}


def run_benchmark(pool: ProcessPoolExecutor, binary: str, cluster: Path, file_count: int) -> dict[str, object]:
    report: dict[str, object] = {"file_count": file_count}

    def run_step(name: str, step: Callable[[], T]) -> T:
        start_time, result = time.monotonic(), step()
        report[f"{name}_seconds"] = round(time.monotonic() - start_time, 3)
        print(report, file=sys.stderr)
        return result

    def run_pandofs(*arguments: str | Path) -> None:
        subprocess.run([binary, *arguments], check=True, stdout=subprocess.DEVNULL)

    def sync_sites() -> None:
        run_pandofs("sync", "--cluster", cluster, "--timeout", "600")

    source, target = (cluster / "mounts" / f"{site}-0" / "tree" for site in ("austin", "munich"))
    (source / SHARED_DIRECTORY).mkdir(parents=True)
    indexes = range(file_count // FILES_PER_DIRECTORY)
    run_step("write", lambda: list(pool.map(create_directory, [source] * len(indexes), indexes)))
    expected = describe_tree(pool, source)
    run_step("create", lambda: run_pandofs("snapshot", "create", "bench", source))
    run_step("delete_tree", lambda: list(pool.map(shutil.rmtree, source.iterdir())))
    source.rmdir()
    sync_sites()
    run_step("restore", lambda: run_pandofs("snapshot", "restore", target, "--from", "bench"))
    run_step("sync", sync_sites)
    report["verified"] = describe_tree(pool, target) == expected == describe_tree(pool, source)
    return report


if __name__ == "__main__":
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        figures = run_benchmark(executor, sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]))
    print(json.dumps(figures))
    sys.exit(0 if figures["verified"] else 1)
