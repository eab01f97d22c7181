#!/usr/bin/env python3
"""Jobs of three users, on three mounts of the writing site, run sqlite3, flock, sed and appends in a fileset, while root hands it over
between two sites. No fault is injected. Control: the command sets a quota instead. Right outcome: each command ends within 30 s."""

import itertools
import random
import threading
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

SITES = ("austin", "munich")
MOUNT_COUNT = 3
PROJECT_GID = 5000
LOAD_SECONDS = 140
COMMAND_TIMEOUT_SECONDS = 30
CREATE_DATABASE = "sqlite3 a.db 'create table t(a); create index i on t(a)'; chmod 664 a.db"
SQLITE_SETTINGS = ("delete", "truncate; pragma mmap_size=99999999", "persist; pragma synchronous=off",
                   "wal; pragma mmap_size=99999999", "wal; pragma synchronous=off")
# The setup and the repeated step of each job.
JOBS = [
    *((CREATE_DATABASE, (f"sqlite3 -bail -cmd '.timeout 60000' a.db 'pragma journal_mode={settings}; begin immediate;"
       "insert into t values(randomblob(3000)); update t set a=randomblob(5000) where rowid%17=1; commit'")) for settings in SQLITE_SETTINGS),
    ("touch f", "flock l sh -ec 'cp f n; echo line >>n; mv -f n f'"),
    ("echo >f", "(flock 9 && sed -i '1a line' f) 9>l"),
    ("touch f", "echo line | { flock 9 && cat >>f; } 9<f"),
    ("touch f", "echo line >>f && cat f"),
    ("mkdir new", "echo line >$$ && mv $$ new/"),
    ("echo 'int main(){}' >a.c; gcc --coverage a.c -o a; ./a", "GCOV_PREFIX=. GCOV_PREFIX_STRIP=99 ./a && echo line >>f"),
]


def run_shell(uid: int, directory: Path, script: str) -> int:
    command = ("bash", "-c", f"cd {directory} || exit; {script}")
    return run_as_user(uid, *command, groups=[PROJECT_GID], umask=0o002, start_new_session=True, check=False, timeout=40).returncode


def check_handovers(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 2 --shards 4 --mounts {MOUNT_COUNT}")
    fileset, writer, is_finished = cluster.get_mount("austin") / "project", SITES[0], threading.Event()
    run_command(BINARY, "fileset", "create", fileset)
    run_command(BINARY, "fileset", "set", fileset, "--writer", writer)
    run_command("chgrp", PROJECT_GID, fileset)
    fileset.chmod(0o2775)
    for job_index, (setup, _) in enumerate(JOBS):
        run_shell(1001, fileset, f"mkdir {job_index}; cd {job_index}; {setup}")
    cluster.sync_sites()

    def run_job(job_index: int, mount_index: int) -> None:
        while not is_finished.is_set():
            if run_shell(1001 + mount_index, cluster.get_mount(writer, mount_index) / "project" / str(job_index), JOBS[job_index][1]) != 0:
                time.sleep(0.2)

    for arguments in itertools.product(range(len(JOBS)), range(MOUNT_COUNT)):
        threading.Thread(target=run_job, args=arguments, daemon=True).start()
    deadline, command_count = time.monotonic() + LOAD_SECONDS, 0
    try:
        while time.monotonic() < deadline:
            time.sleep(random.uniform(1, 2))
            command_count += 1
            next_writer = SITES[0 if IS_CONTROL else command_count % 2]
            setting = ("--quota-files", 10**6 + command_count) if IS_CONTROL else ("--writer", next_writer)
            process = run_command(BINARY, "fileset", "set", fileset, *setting, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
            if process.returncode != 0:
                status = cluster.run_admin("status", check=False).stdout
                return Result(False, f"command {command_count}: {process.stdout[-200:]}; {status[-330:]}")
            writer = next_writer
    finally:
        is_finished.set()
    return Result(True, f"{command_count} commands have succeeded")


run_case(check_handovers, commands=["bash", "sqlite3", "flock", "sed", "gcc"], needs_root=True)
