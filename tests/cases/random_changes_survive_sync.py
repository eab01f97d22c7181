#!/usr/bin/env python3
"""On a link of 40 Mbit/s, austin overwrites, replaces, renames and deletes large files at random, and races with munich on
others. It then runs `sync` while a job keeps replacing the files faster than the link ships them. As soon as `sync` succeeds,
austin is destroyed and retired. SEED and STEP_COUNT vary the run. With KEEPS_DELETIONS=1 the job recreates no path.
Control: the job does not run.
Right outcome: munich reads every byte. Each path has its content from before the `sync` or a later one, and each race has
kept both versions. A path that was absent then stays absent, unless the job has recreated it: if that file is lost, the path is
empty or has content that it once had."""

import os
import random
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

SEED = int(os.environ.get("SEED", "1"))
STEP_COUNT = int(os.environ.get("STEP_COUNT", "20"))
NAMES = ["a", "b", "one/a", "two/a"]
RACE_COUNT = 3
KEEPS_DELETIONS = os.environ.get("KEEPS_DELETIONS") == "1"


class Workload:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.generator = cluster, random.Random(SEED)
        self.austin, self.munich = cluster.get_mount("austin"), cluster.get_mount("munich")
        self.contents: dict[str, bytes] = {}
        self.racing_contents: list[bytes] = []
        for name in "one", "two", "races":
            (self.austin / name).mkdir()
        self.race_names = [f"races/{index}" for index in range(RACE_COUNT)]
        for name in NAMES + self.race_names:
            (self.austin / name).write_bytes(b"initial")
            self.contents[name] = b"initial"
        cluster.sync_sites()

    def generate_content(self) -> bytes:
        return self.generator.randbytes(self.generator.randrange(2 * MIB, 12 * MIB))

    def replace_file(self, name: str) -> bytes:
        (self.austin / "temporary").write_bytes(content := self.generate_content())
        (self.austin / "temporary").rename(self.austin / name)
        return content

    def run_race(self, name: str) -> None:
        del self.contents[name]
        self.racing_contents += [self.generate_content(), self.generate_content()]
        self.cluster.run_dev("partition", "austin")
        (self.austin / name).write_bytes(self.racing_contents[-2])
        (self.munich / name).write_bytes(self.racing_contents[-1])
        self.cluster.run_dev("heal")
        assert wait_until(lambda: any(self.munich.glob(f"{name}.conflict-*")), 60), "munich shows no conflict copy"
        if self.generator.random() < 0.5:
            next(self.munich.glob(f"{name}.conflict-*")).rename(self.munich / f"{name}.kept")

    def run_step(self) -> None:
        action = self.generator.choice(["overwrite", "replace", "rename", "delete", "race"])
        name, other_name = self.generator.sample(NAMES, 2)
        if action == "race" and self.race_names:
            self.run_race(self.race_names.pop())
        elif action == "rename" and name in self.contents:
            (self.austin / name).rename(self.austin / other_name)
            self.contents[other_name] = self.contents.pop(name)
        elif action == "delete" and name in self.contents:
            (self.austin / name).unlink()
            del self.contents[name]
        elif action == "overwrite":
            self.contents[name] = self.generate_content()
            (self.austin / name).write_bytes(self.contents[name])
        else:
            self.contents[name] = self.replace_file(name)
        time.sleep(self.generator.uniform(0, 0.5))


def check_survival(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan-mbit 40")
    workload = Workload(cluster)
    states = [dict(workload.contents)]
    for _ in range(STEP_COUNT):
        workload.run_step()
        states.append(dict(workload.contents))
    allowed_contents = {name: [workload.contents.get(name)] for name in NAMES}
    absent_names = [name for name in NAMES if name not in workload.contents]
    job_names = [name for name in NAMES if not (KEEPS_DELETIONS and name in absent_names)]
    assert absent_names or not KEEPS_DELETIONS, f"{SEED=} deletes no path"
    sync = subprocess.Popen([BINARY, "sync", workload.austin, "--timeout", "150"], stdout=subprocess.DEVNULL)
    while not wait_until(lambda: sync.poll() is not None, 0.7):
        if not IS_CONTROL:
            name = workload.generator.choice(job_names)
            allowed_contents[name].append(workload.replace_file(name))
            if name in absent_names:
                absent_names.remove(name)
                allowed_contents[name] += [b"", *(state[name] for state in states if name in state)]
    if sync.returncode != 0:
        return Result(False, f"sync failed; {SEED=}")
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    paths = filter(Path.is_file, workload.munich.rglob("*"))
    contents = {str(path.relative_to(workload.munich)): path.read_bytes() for path in paths}
    wrong_names = [name for name, allowed in allowed_contents.items() if contents.get(name) not in allowed]
    lost_count = sum(content not in contents.values() for content in workload.racing_contents)
    summary = f"{SEED=}; {wrong_names=}; {absent_names=}; {lost_count} racing versions are lost"
    return Result(not wrong_names and lost_count == 0, summary)


if __name__ == "__main__":
    run_case(check_survival)
