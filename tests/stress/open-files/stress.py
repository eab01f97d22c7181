#!/usr/bin/env python3
"""Runs seeded rounds of concurrent file calls on a `pandofs dev` cluster, and checks each. See README.md."""

import argparse
import contextlib
import errno
import itertools
import os
import pickle
import random
import re
import shutil
import signal
import subprocess
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

from workloads import WORKLOADS, read_tree

import common
from common import PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, wait_until

SITE_NAMES = ["austin", "munich", "bengaluru", "hsinchu", "sydney"]
EXIT_TIMEOUT_SECONDS = 45
# Log messages that only a fault may cause: a discarded edit, a fence or a timeout.
FAULT_WARNING = re.compile("discard|fenced|timeout|timed out|commit.* failed|no reachable leader", re.IGNORECASE)
# The features that trigger a known bug, or with which `--anchor` misses the file. README.md names the bugs.
KNOWN_BUG_FEATURES = [
    "appends:rwf_append", "writes:writev_many", "noise:allocate", "truncations:truncate_path", "updates:truncate_path",
    "rotates:1", "updates:rename", "updates:recreate", "reads:sendfile", "reads:load",
]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first round; each further round adds 1")
    parser.add_argument("--repeat", action="store_true", help="use the features of the first seed in all rounds")
    parser.add_argument("--seconds", type=float, default=120, help="no round starts after this time")
    parser.add_argument("--round-seconds", type=float, default=3)
    parser.add_argument("--parallel", type=int, default=1, help="the number of rounds that use the same mounts at once")
    parser.add_argument("--sites", type=int, default=1)
    parser.add_argument("--mounts", type=int, default=3, help="for each site")
    parser.add_argument("--mount-options", default="defaults")
    parser.add_argument("--workloads", help=f"any of {','.join(WORKLOADS)}")
    parser.add_argument("--faults", default="", help="any of kill_node,pause_node,pause_mount,partition")
    parser.add_argument("--avoid", default="", help="FEATURE:VALUE,... that no round selects")
    parser.add_argument("--avoid-known", action="store_true", help="implies --anchor, and avoids KNOWN_BUG_FEATURES")
    parser.add_argument("--force", default="", help="FEATURE=VALUE+VALUE,... for all rounds")
    parser.add_argument("--contained", action="store_true", help="run the cluster in a PID namespace of its own; excludes node faults")
    parser.add_argument("--anchor", action="store_true", help="keep a read-only handle of the file open on each mount")
    parser.add_argument("--max-call-seconds", type=float, default=7.5, help="a slower step is a violation, unless there are faults")
    parser.add_argument("--stacks", action="store_true", help="print the kernel stacks if a round is 4 s late")
    parser.add_argument("--log-directory", type=Path, help="receives the logs of the cluster at the end")
    arguments = parser.parse_args()
    if arguments.avoid_known:
        arguments.anchor, arguments.avoid = True, ",".join([arguments.avoid, *KNOWN_BUG_FEATURES])
    return arguments


class Worker:
    """A process that repeats one step of a workload."""

    def __init__(self, index, step, directory, workload, seed, end_time):
        self.index, self.step, self.directory, self.workload, self.end_time = index, step, directory, workload, end_time
        self.has_own_session = "write_order=session" in parse_arguments().mount_options
        self.generator, self.number = random.Random(f"{seed}-{index}"), 0
        self.events, self.violations, self.errors, self.handles, self.max_seconds = [], [], Counter(), {}, 0.0

    def select(self, feature):
        return self.generator.choice(self.workload.features[feature])

    def report(self, kind, detail):
        self.violations.append((kind, f"{self.directory.parent.name}: {detail}"))

    def run_steps(self, output_path):
        if self.has_own_session:
            os.setsid()
        pause_ms = self.workload.features["pause_ms"] if self.step.__name__ not in ("make_noise", "delete_file") else 1
        while time.monotonic() < self.end_time:
            self.start_time = time.monotonic()
            try:
                self.step(self)
            except OSError as error:
                if error.errno == errno.ENOENT and time.monotonic() > self.end_time:
                    break
                line = [frame.line for frame in traceback.extract_tb(error.__traceback__) if frame.filename.endswith(("workloads.py", "file_calls.py"))]
                line = [text for text in line if not text.startswith(("yield", "raise", "return check_result"))][-1]
                self.errors[f"{errno.errorcode[error.errno]} in {self.step.__name__}: {line[:70]}"] += 1
            self.max_seconds, self.number = max(self.max_seconds, time.monotonic() - self.start_time), self.number + 1
            time.sleep(self.generator.uniform(0, pause_ms / 1000))
        output_path.write_bytes(pickle.dumps((self.events, self.violations, self.errors, self.max_seconds)))


def list_mount_pids(cluster):
    """The watchdog of a mount is its child."""
    pids = [pid for pid, arguments in find_processes(cluster.directory).items() if "mount" in arguments]
    return [pid for pid in pids if int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[1]) not in pids]


def describe_mounts(cluster):
    descriptions = []
    for pid in list_mount_pids(cluster):
        status = dict(re.findall(r"(\w+):\s+(\d+)", Path(f"/proc/{pid}/status").read_text()))
        descriptions.append(f"{int(status['VmRSS']) >> 10}MB/{status['Threads']}threads/{len(os.listdir(f'/proc/{pid}/fd'))}fds")
    return " ".join(descriptions)


def print_blocked_threads(pids):
    stacks = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
        with contextlib.suppress(OSError):
            stack = " ".join(re.findall(r"\] (\w+)", (task / "stack").read_text())[:9])
            if re.search("fuse|folio|rwsem", stack) and "fuse_dev_do_read" not in stack:
                stacks[f"{task.parts[2]} {(task / 'comm').read_text().strip()}: {stack}"] += 1
    print("".join(f"    blocked: {count} * {stack}\n" for stack, count in stacks.items()), end="")


def inject_faults(cluster, arguments, generator, end_time):
    while arguments.faults and time.monotonic() < end_time - 1:
        time.sleep(generator.uniform(0.2, 1.2))
        fault, site = generator.choice(arguments.faults.split(",")), generator.choice(SITE_NAMES[: arguments.sites])
        node, seconds = f"{site}-{generator.randrange(3)}", generator.uniform(0.1, 2)
        if fault == "pause_mount":
            os.kill(pid := generator.choice(list_mount_pids(cluster)), signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(pid, signal.SIGCONT)
            continue
        start, end = {"kill_node": (["node kill", node], ["node start", node]), "pause_node": (["node pause", node], ["node resume", node]),
                      "partition": (["partition", site], ["heal"])}[fault]
        cluster.run_dev(*start)
        time.sleep(seconds)
        cluster.run_dev(*end)
        time.sleep(1.5 if fault == "kill_node" else 0)


def read_new_warnings(cluster, log_offsets):
    warnings = Counter()
    for path in (cluster.directory / "logs").iterdir():
        text = path.read_bytes()[log_offsets[path] :]
        log_offsets[path] += len(text)
        for line in re.findall(rb"(?:WARN|ERROR|panicked)(.*)", text):
            warnings[re.sub(r"\d+", "N", line.decode(errors="replace"))[:130].strip()] += 1
    return warnings


def run_round(cluster, arguments, seed, injects_faults, output_directory):
    """Returns a description of the round, and its violations by kind."""
    generator, violations = random.Random(arguments.seed if arguments.repeat else seed), defaultdict(list)
    default_names = [key for key, value in WORKLOADS.items() if value.uses_sites == (arguments.sites > 1)]
    workload_name = generator.choice(arguments.workloads.split(",") if arguments.workloads else default_names)
    sites = [site for site in range(arguments.sites if WORKLOADS[workload_name].uses_sites else 1) for _ in range(arguments.mounts)]
    directories = [cluster.get_mount(SITE_NAMES[site], index % arguments.mounts) / f"round-{seed}" for index, site in enumerate(sites)]
    directories[0].mkdir()
    forced = dict(item.split("=") for item in arguments.force.split(",") if item)
    workload = WORKLOADS[workload_name](generator, directories, sites, arguments.avoid.split(","), forced)
    tasks = workload.prepare_tasks()
    if workload.uses_sites:
        cluster.sync_sites()
    anchors = [os.open(directory / "file", os.O_RDONLY) for directory in directories if arguments.anchor and (directory / "file").exists()]
    end_time = time.monotonic() + arguments.round_seconds
    workers = [Worker(index, step, directory, workload, seed, end_time) for index, (step, directory) in enumerate(tasks)]
    processes = [PROCESS_CONTEXT.Process(target=worker.run_steps, args=(output_directory / str(worker.index),)) for worker in workers]
    for process in processes:
        process.start()
    if injects_faults:
        inject_faults(cluster, arguments, random.Random(seed), end_time)
    events, errors, max_seconds = [], Counter(), 0.0
    if not wait_until(lambda: not any(process.is_alive() for process in processes), end_time + 4 - time.monotonic()) and arguments.stacks:
        print_blocked_threads([process.pid for process in processes] + list_mount_pids(cluster))
    for worker, process in zip(workers, processes):
        process.join(max(0, end_time + EXIT_TIMEOUT_SECONDS - time.monotonic()))
        label = f"{worker.step.__name__} on {worker.directory.parent.name}"
        if process.exitcode is None:
            violations["hang"].append(f"{label}: {' '.join(Path(f'/proc/{process.pid}/stack').read_text().split()[1:12:2])}")
            process.kill()
        elif process.exitcode:
            violations["crash"].append(f"{label} has exit code {process.exitcode}")
        else:
            worker_events, worker_violations, worker_errors, seconds = pickle.loads((output_directory / str(worker.index)).read_bytes())
            events, errors, max_seconds = events + worker_events, errors + worker_errors, max(max_seconds, seconds)
            for kind, detail in worker_violations:
                violations[kind].append(detail)
    for anchor in anchors:
        os.close(anchor)
    if max_seconds > arguments.max_call_seconds and not arguments.faults:
        violations["slow_call"].append(f"a step took {max_seconds:.1f} s")
    for description, count in errors.items():
        # docs/open-files.md permits ESTALE beside a version of another site.
        if not ("pause_mount" in arguments.faults or workload.spans_sites and description.startswith(("ESTALE", "ENOENT")) and "increment" not in description):
            violations[f"failed_call {description}"] += [""] * count
    for _ in range(2 if workload.uses_sites else 0):
        cluster.sync_sites()
    trees = [read_tree(directory) for directory in directories]
    for directory, tree in zip(directories, trees):
        if names := [key for key in tree.keys() | trees[0].keys() if tree.get(key) != trees[0].get(key)]:
            violations["different_trees"].append(f"{directory.parent.name} differs in {names[:3]}")
    record_count = workload.check_result(events, trees, lambda kind, detail: violations[kind].append(detail))
    if not violations:
        shutil.rmtree(directories[0])
    features = ",".join(f"{key}={'+'.join(value) if isinstance(value, list) else value}" for key, value in workload.features.items())
    return f"{workload_name} records={record_count} files={len(trees[0])} errors={errors.total()} max={max_seconds:.1f}s {features}", violations


def run_rounds(cluster, arguments, lane, output_directory, results):
    """Runs one round after another. Each of the `arguments.parallel` lanes has its own seeds, and only lane 0 injects faults."""
    end_time, log_offsets = time.monotonic() + arguments.seconds, Counter()
    output_directory.mkdir()
    for seed in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count(arguments.seed + lane, arguments.parallel)):
        description, violations = run_round(cluster, arguments, seed, lane == 0, output_directory)
        warnings = read_new_warnings(cluster, log_offsets)
        for warning in warnings:
            if not arguments.faults and FAULT_WARNING.search(warning):
                violations["warning_without_fault"].append(warning)
        lines = [f"{'FAIL' if violations else 'ok'} seed={seed} {description}"]
        lines += [f"    {len(details)} * {kind} {' | '.join(details[:2])}" for kind, details in violations.items()]
        lines += [f"    log: {count} * {warning}" for warning, count in warnings.most_common(4) if violations]
        print("\n".join(lines), flush=True)
        results.put((seed, [kind.split()[0] for kind in violations]))


class ContainedCluster(Cluster):
    """Runs in a PID namespace of its own, like a mount in a container, so that no request names its thread."""

    def __init__(self, work_directory, options):
        self.directory = work_directory / "cluster"
        script = f'"$0" dev up "$1" {options} >&2 && echo started && exec sleep infinity'
        command = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", script, common.BINARY, self.directory]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        if not self.process.stdout.readline():
            raise RuntimeError(f"`dev up {options}` failed in a new PID namespace")

    def get_mount(self, site, index=0):
        return Path(f"/proc/{self.process.pid}/root{super().get_mount(site, index)}")


def check_cluster(work_directory):
    arguments, results = parse_arguments(), PROCESS_CONTEXT.SimpleQueue()
    cluster_type = ContainedCluster if arguments.contained else Cluster
    cluster = cluster_type(work_directory, f"--sites {arguments.sites} --mounts {arguments.mounts} --shards 2 --mount-options {arguments.mount_options}")
    lanes = [
        PROCESS_CONTEXT.Process(target=run_rounds, args=(cluster, arguments, lane, work_directory / f"lane-{lane}", results))
        for lane in range(arguments.parallel)
    ]
    for lane in lanes:
        lane.start()
    round_count, failed_seeds = 0, defaultdict(list)
    while any(lane.is_alive() for lane in lanes) or not results.empty():
        if wait_until(lambda: not results.empty(), 0.2):
            (seed, kinds), round_count = results.get(), round_count + 1
            for kind in set(kinds):
                failed_seeds[kind].append(seed)
    print(f"mounts: {describe_mounts(cluster)}", flush=True)
    if arguments.log_directory:
        shutil.copytree(cluster.directory / "logs", arguments.log_directory, dirs_exist_ok=True)
    exit_codes = [lane.exitcode for lane in lanes]
    return Result(not failed_seeds and not any(exit_codes), f"{round_count} rounds; failed seeds: {dict(failed_seeds)}; lane exit codes: {exit_codes}")


common.CASE_TIMEOUT_SECONDS = round(parse_arguments().seconds) + 120
run_case(check_cluster)
