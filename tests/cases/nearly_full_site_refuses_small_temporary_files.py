#!/usr/bin/env python3
"""The disks of austin are 73% full, and all sites are connected. Programs use unlinked temporary files of at most 1 MiB. Control: the
disks are 55% full. Right outcome: all succeed, as does the removal of a file by a process that has such a file open."""

import os
import shutil
import tempfile
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command

STATEMENTS = "pragma temp.cache_size=10; create table t(a); create temp table u as select randomblob(100) from generate_series(1, 10000); insert into t values(1)"


def check_programs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "austin")
    austin, errors = cluster.get_mount("austin"), []
    with open(austin / "filler", "wb", buffering=0) as filler:
        free_limit = (72 if IS_CONTROL else 44) * MIB
        while min(shutil.disk_usage(path).free for path in (cluster.directory / "data").glob("austin-*")) > free_limit:
            filler.write(os.urandom(2 * MIB))
            os.fsync(filler.fileno())
    result = run_command("sqlite3", "db", STATEMENTS, cwd=austin, env={**os.environ, "TMPDIR": str(austin)}, check=False)
    errors += [f"sqlite3: {result.stdout}"] if result.returncode != 0 else []
    file = tempfile.TemporaryFile(dir=austin, buffering=0)
    file.write(os.urandom(5000))
    for name, call in ("mkdir", (austin / "directory").mkdir), ("unlink", (austin / "filler").unlink), ("close", file.close):
        try:
            call()
        except OSError as error:
            errors.append(f"{name}: {error.strerror}")
    return Result(not errors, f"{shutil.disk_usage(austin).free // MIB} MiB available; {errors=}")


run_case(check_programs, commands=["sqlite3"], needs_root=True)
