#!/usr/bin/env python3
"""The workload of `random_changes_survive_sync` on a link of 20 Mbit/s, with a backlog of 40 s and two to seven overlapping `sync` calls.
While the last one waits, a job at random also starts slow rewrites: after O_TRUNC, after `unlink`, or in a recreated directory.
As soon as that call succeeds, the job completes its rewrites, and austin is destroyed and retired. SEED varies the run.
Control: the job does not run.
Right outcome: all calls succeed, and munich reads every byte. Each race has kept both versions. Each content from the start of the last
`sync` is in some file in full, or a content that has replaced it is, unless that was deleted and its path stayed unused."""

import os
import subprocess
import time
from io import FileIO
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until
from random_changes_survive_sync import NAMES, SEED, Workload

BACKLOG_BYTES = 100 * MIB
WRITE_BYTES = 4096


class RewritingJob:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.generator, self.austin = workload, workload.generator, workload.austin
        # The last content of each path, even if it is deleted.
        self.last_contents = {name: workload.contents[name] for name in NAMES if name in workload.contents}
        self.successors: dict[bytes, bytes] = {}
        self.rewrites: dict[str, FileIO] = {}

    def record_content(self, name: str, content: bytes) -> None:
        if name in self.last_contents:
            self.successors[self.last_contents[name]] = content
        self.last_contents[name] = content

    def start_rewrite(self, name: str) -> None:
        path, method = self.austin / name, self.generator.choice(["truncate", "unlink", "recreate", "recreate"])
        if method != "truncate":
            path.unlink(missing_ok=True)
        if method == "recreate" and path.parent != self.austin:
            path.parent.rmdir()
            path.parent.mkdir()
        self.record_content(name, self.workload.generate_content())
        self.rewrites[name] = FileIO(path, "w")

    def run_step(self) -> None:
        for name, file in self.rewrites.items():
            file.write(self.last_contents[name][file.tell() : file.tell() + WRITE_BYTES])
        action = self.generator.choice(["rewrite", "rewrite", "replace", "rename", "delete", "none"])
        name, other_name = self.generator.sample(NAMES, 2)
        if name in self.rewrites:
            return
        if action == "rewrite":
            self.start_rewrite(name)
        elif action == "replace":
            self.record_content(name, self.workload.replace_file(name))
        elif action == "rename" and (self.austin / name).exists() and other_name not in self.rewrites:
            (self.austin / name).rename(self.austin / other_name)
            self.record_content(other_name, self.last_contents.pop(name))
        elif action == "delete":
            (self.austin / name).unlink(missing_ok=True)

    def complete_rewrites(self) -> None:
        for name, file in self.rewrites.items():
            with file:
                file.write(self.last_contents[name][file.tell() :])

    def has_survived(self, content: bytes | None, survivors: set[bytes]) -> bool:
        while content is not None and content not in survivors:
            content = self.successors.get(content)
        return content is not None


def check_survival(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan-mbit 20")
    workload, syncs = Workload(cluster), []
    for _ in range(10):
        workload.run_step()
    # A race would wait behind the backlog.
    workload.race_names.clear()
    for index in range(BACKLOG_BYTES // (4 * MIB)):
        (workload.austin / f"backlog{index}").write_bytes(os.urandom(4 * MIB))
    for index in range(workload.generator.randrange(2, 8)):
        for _ in range(2):
            workload.run_step()
        for name in NAMES:
            if workload.contents.get(name) == b"initial" or index > 0 and workload.generator.random() < 0.3:
                workload.contents[name] = workload.replace_file(name)
        syncs.append(subprocess.Popen([BINARY, "sync", workload.austin, "--timeout", "300"], stdout=subprocess.DEVNULL))
        time.sleep(0.5)
    job = RewritingJob(workload)
    synced_contents = dict(job.last_contents)
    while not wait_until(lambda: syncs[-1].poll() is not None, 0.7):
        if not IS_CONTROL:
            job.run_step()
    if any(sync.wait() != 0 for sync in syncs):
        return Result(False, f"a sync failed; {SEED=}")
    job.complete_rewrites()
    deleted_contents = {content for name, content in job.last_contents.items() if not (job.austin / name).exists()}
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", "--timeout", 120, timeout=130)
    survivors = {path.read_bytes() for path in workload.munich.rglob("*") if path.is_file()}
    lost_names = [name for name, each in synced_contents.items() if not job.has_survived(each, survivors | deleted_contents)]
    lost_count = sum(content not in survivors for content in workload.racing_contents)
    backlog_bytes = sum(path.stat().st_size for path in workload.munich.glob("backlog*"))
    summary = f"{SEED=}; {len(syncs)} syncs; {lost_names=}; {lost_count} racing versions are lost; {backlog_bytes=}"
    return Result(not lost_names and lost_count == 0 and backlog_bytes == BACKLOG_BYTES, summary)


run_case(check_survival)
