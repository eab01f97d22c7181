#!/usr/bin/env python3
"""Black-box history checker for the promises of PandoFS.

Starts a local cluster with the binary in $PANDOFS, runs clients on all mounts under a nemesis, and checks the history.
Exit status: 0 if no promise is violated, 1 on a violation, 2 on a harness error. The last line is a summary.
"""
from __future__ import annotations

import argparse
import json
import shutil
import signal
import subprocess
import sys
import traceback
from pathlib import Path

from checks import Checker
from cluster import Run
from records import DISK_FAULTS, LINK_FAULTS, NODE_FAULTS, SITES, HarnessError, Record, select_sites
from tamper import run_tamper_test

WORKLOADS = "durable,causal,names,names,append,locks,versions,tree,held_append,ranges,ranges,long_ranges,write_order,mapping,handles,access,unions,split,edits"
FEATURE_WORKLOADS = "probe,held_slots,follower,watched,killed,jobs,interrupted_locks,sqlite,chain,snapshots,fileset,incomplete"
TIMING_RULES = ("convergence_30_s", "failover_time", "holder_delay", "lease_delay", "partition_latency", "refusal_time", "status_time", "visibility_time")


def save_evidence(run: Run, history: list[Record], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "history.jsonl").write_text("".join(json.dumps(record) + "\n" for record in history))
    if Path(run.cluster_directory, "logs").is_dir():
        shutil.copytree(Path(run.cluster_directory, "logs"), output_directory / "logs", dirs_exist_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="seed of the workloads and the fault schedule")
    parser.add_argument("--duration-s", type=float, default=120, help="duration of the traffic")
    parser.add_argument("--sites", type=int, default=3, choices=range(2, 6), help="number of sites")
    parser.add_argument("--nodes", type=int, default=5, choices=range(3, 9), help="initial number of nodes per site")
    parser.add_argument("--loops", type=int, default=1, help="metadata event loops per node")
    parser.add_argument("--workloads", default=f"{WORKLOADS},{FEATURE_WORKLOADS}", help="the clients of each mount (default: %(default)s)")
    parser.add_argument("--data-mib", type=int, default=60, help="approximate volume of large files; each site stores a byte 3 times")
    parser.add_argument("--loss-percent", type=int, default=0, help="packet loss between sites")
    parser.add_argument("--wan-mbit", type=int, default=0, help="bandwidth between sites; 0 is unlimited")
    parser.add_argument("--shards", type=int, default=12, help="data shards per site")
    parser.add_argument("--mount-options", default="", help="options of `pandofs mount`, as in --mount-options=--hard")
    parser.add_argument("--delay-factor", type=float, default=1, help="multiplies the delays of all clients, to leave processors idle")
    parser.add_argument("--backlog-rate", type=int, default=0, help="calls per second and site of `pandofs bench metadata`, with longer partitions")
    parser.add_argument("--no-wan-faults", action="store_true", help="omit all partitions and cuts but the last")
    parser.add_argument("--faults", default=",".join(NODE_FAULTS), help=f"faults to draw from (default: %(default)s); with nft also {LINK_FAULTS}; with gcc also {DISK_FAULTS}")
    parser.add_argument("--mount-faults", default="", help="of pause_mount, pause_mount_long and kill_mount, those that overlap the other faults")
    parser.add_argument("--long-fault-s", type=float, default=0, help="the length of each loss of a quorum, link fault and pause_mount_long")
    parser.add_argument("--lose-site", action="store_true", help="end with the loss and retirement of the last site; only durable and rewrites are then checked")
    parser.add_argument("--fault-sites", default=",".join(SITES), help="sites that get node faults")
    parser.add_argument("--work-directory", default=".", help="parent of the temporary cluster directory")
    parser.add_argument("--output-directory", type=Path, help="keep history.jsonl and the logs here")
    parser.add_argument("--history", type=Path, help="check this recorded history instead of running a cluster")
    parser.add_argument("--ignore-timing", action="store_true", help="count no missed time limit as a violation, on a busy machine")
    parser.add_argument("--tamper", action="store_true", help="with --history: verify that corruptions of it are detected")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run_error: Exception | None = None
    try:
        if unknown_faults := set(options.faults.split(",")) - {"", *NODE_FAULTS, *LINK_FAULTS, *DISK_FAULTS}:
            raise HarnessError(f"--faults has unknown values {sorted(unknown_faults)}")
        if options.history:
            history = [json.loads(line) for line in options.history.read_text().splitlines()]
            select_sites(next(record["site_count"] for record in history if record["kind"] == "run"))
        else:
            select_sites(options.sites)
            run = Run(options)
            try:
                run.record_history()
            except (HarnessError, subprocess.TimeoutExpired) as error:
                # A violation can make a later command fail, so the partial history is still checked.
                run_error = error
                print(f"the run ended early: {error}")
            finally:
                try:
                    history = run.collect_history()
                    if options.output_directory:
                        save_evidence(run, history, options.output_directory)
                finally:
                    run.clean_up()
        if options.tamper:
            missed_count = run_tamper_test(history)
            print(f"{'HARNESS ERROR' if missed_count else 'OK'}: {missed_count} corruptions missed")
            return 2 if missed_count else 0
        checker = Checker(history).run_checks()
        checker.print_report()
        for rule in [rule for rule in checker.violations if options.ignore_timing and rule.startswith(TIMING_RULES)]:
            del checker.violations[rule]
        if not checker.violations and len(checker.trees) != len(SITES) - len(checker.records["site_loss"]):
            raise run_error or HarnessError(f"the history has final trees of {len(checker.trees)} sites, expected {len(SITES)}")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc(file=sys.stdout)
        print(f"HARNESS ERROR: seed {options.seed}: {error!r}"[:400])
        return 2
    violation_count = sum(map(len, checker.violations.values()))
    print(f"{'VIOLATED' if violation_count else 'OK'}: seed {checker.records['run'][0]['seed']}, {len(history)} records, "
          f"{sum(checker.case_counts.values())} cases, {violation_count} violations {sorted(checker.violations)}")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
