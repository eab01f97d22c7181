#!/usr/bin/env python3
"""Races system calls on several mounts, to check the rules that crates/vfs/src/lib.rs defines. It needs root.

Usage: run.py CLUSTER_DIRECTORY [PATTERN]
PANDOFS names the binary. RACE_SECONDS is the duration of each race."""

import contextlib
import importlib
import re
import sys
import traceback
from pathlib import Path

from fixture import EXPERIMENTS, RACE_SECONDS, Cluster, start_function


def run_experiment(directory, name):
    function, options = EXPERIMENTS[name]
    if "uid" in options and Path("/dev/fuse").stat().st_mode & 0o006 != 0o006:
        print(f"SKIP {name}: only root may open /dev/fuse; scripts/test-old-kernel runs it", flush=True)
        return True
    with contextlib.closing(Cluster(directory, name, **options)) as cluster:
        try:
            is_passed, summary = start_function(cluster.run_function, function)(40 + 4 * RACE_SECONDS)
        except Exception as error:  # noqa: BLE001
            is_passed, summary = False, "".join(traceback.format_exception_only(error))
        print("PASS" if is_passed else "FAIL", f"{name}: {summary}", flush=True)
        if not is_passed:
            print("exit status of each mount:", [process.poll() for process in cluster.processes], flush=True)
        for path in [] if is_passed else sorted(directory.glob(f"logs/{name}-*.log")):
            print(*path.read_text().splitlines()[-20:], sep="\n", flush=True)
    return is_passed


def run_experiments(directory, pattern=""):
    for module in "sizes", "pages", "lifetime", "random_calls", "unprivileged":
        importlib.import_module(module)
    results = [run_experiment(Path(directory), name) for name in EXPERIMENTS if re.search(pattern, name)]
    return bool(results) and all(results)


sys.exit(0 if run_experiments(*sys.argv[1:]) else 1)
