"""The steps of scripts/bench-clones. Its arguments are the binary, the cluster directory, the method and the MiB of the large file."""

import hashlib
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench_snapshots import FILES_PER_DIRECTORY, SHARED_DIRECTORY, WORKER_COUNT, create_directory, describe_tree

WORKSPACE_FILE_COUNT = 10_000
MIB = 1 << 20


def write_large_file(path: Path, size_mib: int) -> None:
    with path.open("wb") as file:
        for _ in range(size_mib):
            file.write(os.urandom(MIB))


def hash_file(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def run_benchmark(pool: ProcessPoolExecutor, binary: str, cluster: Path, method: str, size_mib: int) -> dict[str, object]:
    report: dict[str, object] = {"method": method}
    austin, munich = (cluster / "mounts" / f"{site}-0" for site in ("austin", "munich"))

    def measure_remote_bytes() -> int:
        """Waits for replication, and returns the bytes of file data on the nodes of munich."""
        subprocess.run([binary, "sync", "--cluster", cluster, "--timeout", "1800"], check=True, stdout=subprocess.DEVNULL)
        status = json.loads(subprocess.check_output([binary, "status", "--cluster", cluster, "--json"]))
        return sum(int(node["data"]["stored_bytes"]) for node in status["sites"][1]["nodes"])

    def copy_path(name: str) -> None:
        command = [binary, "clone"] if method == "clone" else ["cp", "-a"]
        remote_bytes, start_time = measure_remote_bytes(), time.monotonic()
        subprocess.run([*command, austin / name, austin / f"{name}-copy"], check=True, stdout=subprocess.DEVNULL)
        report[f"{name}_seconds"] = round(time.monotonic() - start_time, 3)
        report[f"{name}_new_remote_bytes"] = measure_remote_bytes() - remote_bytes
        print(report, file=sys.stderr)

    workspace, indexes = austin / "workspace", range(WORKSPACE_FILE_COUNT // FILES_PER_DIRECTORY)
    (workspace / SHARED_DIRECTORY).mkdir(parents=True)
    list(pool.map(create_directory, [workspace] * len(indexes), indexes))
    copy_path("workspace")
    expected = describe_tree(pool, workspace)
    is_verified = all(describe_tree(pool, mount / "workspace-copy") == expected for mount in (austin, munich))
    if method == "clone" and size_mib > 0:
        write_large_file(austin / "file", size_mib)
        copy_path("file")
        is_verified &= len(set(pool.map(hash_file, [austin / "file", austin / "file-copy", munich / "file-copy"]))) == 1
    return report | {"verified": is_verified}


if __name__ == "__main__":
    if sys.argv[3] not in ("clone", "cp"):
        sys.exit(f"the method is {sys.argv[3]!r}; expected clone or cp")
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        figures = run_benchmark(executor, sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4]))
    print(json.dumps(figures))
    sys.exit(0 if figures["verified"] else 1)
