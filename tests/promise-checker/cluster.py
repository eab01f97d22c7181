"""Starts the cluster, runs the clients, injects the faults and reads the final trees."""
from __future__ import annotations

import argparse
import itertools
import json
import math
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from feature_workloads import JOURNAL_MODES, create_feature_trees, read_database
from handle_workloads import create_handle_trees
from records import (
    CONVERGENCE_LIMIT_S,
    DISK_FAULTS,
    LINK_FAULTS,
    MOUNTS,
    PERMANENT_DIRECTORY_COUNT,
    ROUND_TRIP_MS,
    SITES,
    VERSION_SLOT_S,
    HarnessError,
    Record,
    get_site,
    get_time,
    make_content,
)
from workloads import Client, compute_tree_digest, walk_tree


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.binary = os.environ.get("PANDOFS", "")
        if not shutil.which(self.binary):
            raise HarnessError(f"PANDOFS={self.binary!r} is not an executable")
        self.seed, self.duration_s, self.data_mib = options.seed, options.duration_s, options.data_mib
        self.faults = [fault for fault in options.faults.split(",") if fault]
        self.loss_percent, self.wan_mbit, self.shard_count = options.loss_percent, options.wan_mbit, options.shards
        self.mount_options, self.delay_factor, self.has_wan_faults = options.mount_options, options.delay_factor, not options.no_wan_faults
        self.backlog_rate, self.load_process = options.backlog_rate, None
        self.long_fault_s, self.loses_site = options.long_fault_s, options.lose_site
        self.mount_faults = [fault for fault in options.mount_faults.split(",") if fault]
        self.down_records: dict[str, Record] = {}
        self.fault_sites = [site for site in options.fault_sites.split(",") if site in SITES]
        self.workloads, self.node_count, self.loop_count = options.workloads.split(","), options.nodes, options.loops
        self.firewall_tables: set[str] = set()
        self.directory = Path(tempfile.mkdtemp(prefix=f"run-{self.seed}-", dir=options.work_directory)).resolve()
        self.cluster_directory = str(self.directory / "cluster")
        self.slot_count = int(self.duration_s / VERSION_SLOT_S) + 2
        self.stop_flag = multiprocessing.RawValue("b", 0)
        self.latest_indexes = multiprocessing.RawArray("i", len(MOUNTS))
        self.nemesis_stop = threading.Event()
        self.records: list[Record] = []
        self.thread_errors: list[str] = []
        self.processes: list[multiprocessing.Process] = []
        self.fresh_mounts: list[str] = []
        self.active_nodes = {site: [f"{site}-{index}" for index in range(self.node_count)] for site in SITES}
        self.node_counts = {site: self.node_count for site in SITES}
        self.start_time = 0.0

    def run_command(self, *arguments: str, check: bool = True, timeout_s: float = 150, group: int | None = None) -> Record:
        start = get_time()
        if arguments[:3] in (("dev", "node", "start"), ("dev", "node", "resume")):
            self.down_records.pop(arguments[-1], {})["end"] = start
        if arguments[:3] == ("dev", "node", "start"):
            group = self.get_group_id("node", arguments[-1])
        elif arguments[:3] == ("dev", "node", "add"):
            group = self.get_group_id("node", f"{arguments[-1]}-{self.node_counts[arguments[-1]]}")
        environment = None
        if arguments[:3] == ("dev", "node", "start") and (self.directory / "slow_disk.so").exists():
            environment = {**os.environ, "LD_PRELOAD": str(self.directory / "slow_disk.so"), "DISK_FAULT_FILE": str(self.directory / f"disk-{arguments[-1]}")}
        result = subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=timeout_s, group=group, env=environment, check=False)
        record = {"kind": "command", "arguments": [argument for argument in arguments if argument != self.cluster_directory],
                  "start": start, "end": get_time(), "exit_status": result.returncode, "stderr": result.stderr[-400:]}
        if arguments[0] != "status":
            self.records.append(record)
        if check and result.returncode:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr[-400:]}")
        return {**record, "stdout": result.stdout}

    def control_nodes(self, action: str, nodes: list[str]) -> None:
        for node in nodes:
            self.run_command("dev", "node", action, self.cluster_directory, node)
            if action in ("kill", "pause") and node not in self.down_records:
                self.down_records[node] = {"kind": "node_down", "node": node, "start": get_time(), "end": math.inf}
                self.records.append(self.down_records[node])

    def get_status(self) -> Record:
        result = self.run_command("status", "--cluster", self.cluster_directory, "--json")
        status = json.loads(result["stdout"])
        self.records.append({"kind": "status", "start": result["start"], "end": result["end"], "verdict": status["verdict"],
                             "node_states": {node["name"]: node["state"] for site in status["sites"] for node in site["nodes"]}, "sites": {
            site["name"]: {"lag": site["lag"], "potential_loss": site["potential_loss"]} for site in status["sites"]}})
        return status

    def wait_until_healthy(self, site: str, timeout_s: float = 90) -> bool:
        """Wait for the precondition of the next disk loss in promises.md: healthy, and no node copies file data."""
        start, success_count = get_time(), 0
        while success_count < 2 and get_time() < start + timeout_s:
            time.sleep(0.7)
            state = next(entry for entry in self.get_status()["sites"] if entry["name"] == site)
            is_healthy = state["healthy"] and not state["degraded_shards"] and all(
                node["state"] == "up" and (node.get("data") or {}).get("is_balanced") for node in state["nodes"])
            success_count = success_count + 1 if is_healthy else 0
        self.records.append({"kind": "recovery", "site": site, "start": start, "end": get_time(),
                             "is_healthy": success_count == 2, "state": None if success_count == 2 else state})
        return success_count == 2

    @contextmanager
    def record_interval(self, kind: str, **fields: Any) -> Iterator[None]:
        record = {"kind": kind, **fields, "start": get_time(), "end": math.inf}
        self.records.append(record)
        yield
        record["end"] = get_time()

    def find_mount_process(self, mount: str) -> int:
        """Return the process ID of the server of `mount` in this run's cluster."""
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with suppress(OSError):
                arguments = path.read_bytes().decode(errors="replace").split("\0")
                if arguments[1:2] == ["mount"] and f"{self.cluster_directory}/mounts/{mount}" in arguments:
                    return int(path.parent.name)
        raise HarnessError(f"no process serves mount={mount}")

    def restart_nodes(self, nodes: list[str], generator: random.Random) -> None:
        """Kill and start random `nodes` in quick succession, without waiting for recovery."""
        for node in generator.choices(nodes, k=6):
            time.sleep(generator.uniform(0.2, 1))
            self.control_nodes("kill", [node])
            time.sleep(generator.uniform(0, 1))
            self.run_command("dev", "node", "start", self.cluster_directory, node, check=False)

    def find_node_process(self, node: str) -> int:
        sites = json.loads(Path(self.cluster_directory, "cluster.json").read_text())["sites"]
        return next(entry["pid"] for site in sites for entry in site["nodes"] if entry["name"] == node)

    def terminate_node(self, node: str) -> None:
        """Stop `node` as the runbook does, by `ok-to-stop` and SIGTERM."""
        self.run_command("node", "ok-to-stop", "--cluster", self.cluster_directory, node, "--timeout", "60")
        process_id, deadline = self.find_node_process(node), get_time() + 30
        os.kill(process_id, signal.SIGTERM)
        while os.path.exists(f"/proc/{process_id}/exe") and get_time() < deadline:
            time.sleep(0.02)
        self.control_nodes("kill", [node])

    def list_listening_ports(self, node: str) -> list[int]:
        process_id, sockets = self.find_node_process(node), set()
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with suppress(OSError):
                sockets.add(os.readlink(path))
        rows = [line.split() for line in Path(f"/proc/{process_id}/net/tcp").read_text().splitlines()[1:]]
        return sorted({int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets})

    def get_group_id(self, kind: str, name: str) -> int:
        """Each node and mount runs with a group ID of its own, by which the firewall recognizes the connections that it opens."""
        site, index = name.split("-")
        return 20000 + 1000 * SITES.index(site) + 100 * (kind == "mount") + int(index)

    def start_mount(self, mount: str) -> None:
        self.fresh_mounts.append(mount_point := f"{self.cluster_directory}/mounts/{mount}")
        for attempt in range(6):  # `mount` fails while the site has no quorum.
            if not self.run_command("mount", "--cluster", self.cluster_directory, "--site", get_site(mount), "--log-file", f"{self.cluster_directory}/logs/remount-{mount}.log",
                                    *self.mount_options.split(), mount_point, group=self.get_group_id("mount", mount), check=attempt == 5)["exit_status"]:
                return

    @contextmanager
    def drop_connections(self, links: list[tuple[str, str, str]]) -> Iterator[None]:
        """For each (kind, name, node) of `links`, drop both directions of the connections that this node or mount opens to `node`."""
        table, mark = f"history_{os.getpid()}_{get_site(links[0][2])}", random.randrange(1, 1 << 31)
        rules = [f"meta skgid {self.get_group_id(kind, name)} tcp dport {port} ct mark set {mark}"
                 for kind, name, node in links for port in self.list_listening_ports(node)]
        lines = [f"table inet {table} {{", "chain output {", "type filter hook output priority 0;", *rules, f"ct mark {mark} drop", "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)
        self.firewall_tables.add(table)
        yield
        subprocess.run(["nft", "delete", "table", "inet", table], check=True)
        self.firewall_tables.remove(table)

    def list_cut_links(self, fault: str, nodes: list[str], mounts: list[str]) -> list[tuple[str, str, str]]:
        def separate_nodes(first: list[str], second: list[str]) -> list[tuple[str, str, str]]:
            return [("node", *pair) for pair in [*itertools.product(first, second), *itertools.product(second, first)]]

        def separate_mounts(cut_mounts: list[str], cut_nodes: list[str]) -> list[tuple[str, str, str]]:
            return [("mount", *pair) for pair in itertools.product(cut_mounts, cut_nodes)]

        minority, majority = nodes[:len(nodes) // 2], nodes[len(nodes) // 2:]
        return {"cut_link": separate_nodes(nodes[:1], nodes[1:2]),
                "cut_from_peers": separate_nodes(nodes[:1], nodes[1:]),
                "isolate_node": separate_nodes(nodes[:1], nodes[1:]) + separate_mounts(mounts, nodes[:1]),
                "block_node": [("node", other, nodes[0]) for other in nodes[1:]] + separate_mounts(mounts, nodes[:1]),
                "cut_mount": separate_mounts(mounts[:1], nodes),
                "cut_mount_link": separate_mounts(mounts[:1], nodes[:1]),
                "split_site": separate_nodes(minority, majority) + separate_mounts(mounts[:1], majority) + separate_mounts(mounts[1:], minority)}[fault]

    def inject_node_fault(self, site: str, fault: str, generator: random.Random) -> None:
        nodes = generator.sample(self.active_nodes[site], len(self.active_nodes[site]))
        node, delay_s = nodes[0], generator.uniform(1, 7)
        data_directory, backup = f"{self.cluster_directory}/data/{node}", str(self.directory / f"backup-{node}")
        if fault in ("kill", "pause", "pause_long", "kill_two"):
            targets, is_pause = nodes[:2 if fault == "kill_two" else 1], fault.startswith("pause")
            self.control_nodes("pause" if is_pause else "kill", targets)
            self.nemesis_stop.wait(delay_s + 12 * (fault == "pause_long"))
            self.control_nodes("resume" if is_pause else "start", targets)
        elif fault in ("terminate", "rolling_restart"):
            for target in nodes if fault == "rolling_restart" else [node]:
                self.terminate_node(target)
                self.nemesis_stop.wait(delay_s * (fault == "terminate"))
                self.control_nodes("start", [target])
        elif fault in ("kill_quorum", "pause_quorum"):
            targets = nodes[generator.choice([0, 1, 1]):]
            self.control_nodes("kill" if fault == "kill_quorum" else "pause", targets)
            with self.record_interval("no_quorum", site=site):
                self.nemesis_stop.wait(self.long_fault_s or generator.choice([1, 4, 17, 32]))
            self.control_nodes("start" if fault == "kill_quorum" else "resume", targets)
        elif fault in DISK_FAULTS:
            paths = [self.directory / f"disk-{target}" for target in nodes[:2 if fault == "two_hung_disks" else 1]]
            for path in paths:
                path.write_text(str(generator.choice([100, 400, 900, 2500]) if fault == "slow_disk" else 1 << 30))
            self.nemesis_stop.wait(generator.choice([4, 8, 17]))
            for path in paths:
                path.unlink()
        elif fault == "restart_site":
            self.control_nodes("kill", nodes)
            self.control_nodes("start", nodes)
        elif fault in LINK_FAULTS:
            mounts = generator.sample([f"{site}-0", f"{site}-1"], 2)
            with ExitStack() as stack:
                for mount in mounts[:{"cut_mount": 1, "cut_mount_link": 1, "split_site": 2}.get(fault, 0)]:
                    stack.enter_context(self.record_interval("mount_fault", mount=mount, fault=fault))
                stack.enter_context(self.drop_connections(self.list_cut_links(fault, nodes, mounts)))
                self.nemesis_stop.wait(self.long_fault_s or generator.choice([1, 3, 8, 20]))
        elif fault == "lag_then_kill":
            self.control_nodes("pause", [node])
            self.nemesis_stop.wait(delay_s + 3)
            self.control_nodes("kill", nodes[1:2])
            self.control_nodes("resume", [node])
            self.nemesis_stop.wait(delay_s)
            self.control_nodes("start", nodes[1:2])
        elif fault == "slow_node":
            for _ in range(8):
                self.control_nodes("pause", [node])
                time.sleep(generator.uniform(0.1, 1.4))
                self.control_nodes("resume", [node])
                time.sleep(generator.uniform(0, 0.3))
        elif fault in ("kill_mount", "pause_mount_long"):
            mount = f"{site}-{generator.randrange(2)}"
            process_id = self.find_mount_process(mount)
            with self.record_interval("mount_fault", mount=mount, fault=fault):
                os.kill(process_id, signal.SIGKILL if fault == "kill_mount" else signal.SIGSTOP)
                time.sleep(0.5 if fault == "kill_mount" else self.long_fault_s or generator.choice([3, 7, 18, 22]))
                if fault == "kill_mount":
                    self.start_mount(mount)
                else:
                    os.kill(process_id, signal.SIGCONT)
        elif fault == "restarts":
            self.restart_nodes(nodes, generator)
        elif fault == "pause_mount":
            process_id = self.find_mount_process(mount := f"{site}-{generator.randrange(2)}")
            for _ in range(5):
                with self.record_interval("mount_fault", mount=mount, fault=fault):
                    os.kill(process_id, signal.SIGSTOP)
                    time.sleep(generator.uniform(0.1, 1.2))
                    os.kill(process_id, signal.SIGCONT)
                time.sleep(generator.uniform(0.5, 1))
        elif fault in ("wipe", "wipe_then_kill"):
            for action in ("kill", "wipe", "start"):
                self.control_nodes(action, [node])
            if fault == "wipe_then_kill":
                self.control_nodes("kill", nodes[1:2])
                self.nemesis_stop.wait(delay_s)
                self.control_nodes("start", nodes[1:2])
        elif fault.startswith("rollback"):
            # With rollback_stale_peer, nodes[1] is down from the backup until the restore. Only one disk is rolled back.
            self.control_nodes("kill", [node])
            shutil.copytree(data_directory, backup)
            if fault == "rollback_stale_peer":
                self.control_nodes("kill", nodes[1:2])
            self.control_nodes("start", [node])
            time.sleep(delay_s + 2)
            stopped = {"rollback": [], "rollback_site_down": nodes[1:], "rollback_stale_peer": nodes[2:]}[fault]
            self.control_nodes("kill", [node, *stopped])
            shutil.rmtree(data_directory)
            os.rename(backup, data_directory)
            self.control_nodes("start", [node] if fault == "rollback" else nodes[:2])
            if fault != "rollback":
                time.sleep(4)
                self.control_nodes("start", nodes[2:])
        elif fault == "add" or len(nodes) < 4:
            if self.node_counts[site] < 8:
                self.control_nodes("add", [site])
                self.active_nodes[site].append(f"{site}-{self.node_counts[site]}")
                self.node_counts[site] += 1
        else:
            if fault == "remove_with_restarts":
                thread = self.start_thread(self.restart_nodes, nodes, generator)
                self.run_command("node", "remove", "--cluster", self.cluster_directory, node, "--timeout", "60", check=False)
                thread.join()
                self.wait_until_healthy(site)
            for action in (["drain", "remove"] if fault == "drain" else ["remove"]):
                self.run_command("node", action, "--cluster", self.cluster_directory, node, "--timeout", "120")
            self.active_nodes[site].remove(node)
            self.control_nodes("kill", [node])
            self.control_nodes("wipe", [node])

    def run_node_nemesis(self, site: str) -> None:
        generator = random.Random(f"{self.seed}/nemesis/{site}")
        while self.faults and not self.nemesis_stop.wait(generator.uniform(1, 8)):
            fault = generator.choice(self.faults)
            with self.record_interval("fault", site=site, fault=fault):
                self.inject_node_fault(site, fault, generator)
                if not self.wait_until_healthy(site):
                    return

    def run_mount_nemesis(self, site: str) -> None:
        """Inject faults of mounts that overlap those of the nodes."""
        generator = random.Random(f"{self.seed}/mount_nemesis/{site}")
        while self.mount_faults and not self.nemesis_stop.wait(generator.uniform(1, 8)):
            fault = generator.choice(self.mount_faults)
            with self.record_interval("fault", site=site, fault=fault):
                self.inject_node_fault(site, fault, generator)

    def run_network_nemesis(self) -> None:
        """Alternate partitions and cuts with healed periods. The last partition stays until the writers have stopped."""
        generator = random.Random(f"{self.seed}/network")
        end_time = self.start_time + self.duration_s
        while True:
            time.sleep(max(0.0, min(generator.uniform(4, 14) if self.has_wan_faults else math.inf, end_time - 8 - get_time())))
            length_s, sites = generator.choice([20, 35] if self.backlog_rate else [2, 5, 10, 20]), generator.sample(SITES, len(SITES))
            is_last = get_time() + length_s > end_time - 12
            if generator.random() < 0.3 and not is_last:
                for first, second in generator.sample(list(ROUND_TRIP_MS), generator.randint(1, max(1, len(ROUND_TRIP_MS) * 3 // 5))):
                    self.run_command("dev", "cut", self.cluster_directory, first, second)
                groups = [SITES]
            else:
                groups = generator.choice([[sites[:1], sites[1:]], [sites[:2], sites[2:]], [sites[:1], sites[1:3], sites[3:]], [[site] for site in sites]])
                groups = [group for group in groups if group]
                self.run_command("dev", "partition", self.cluster_directory, *map(",".join, groups))
            self.records.append(record := {"kind": "partition", "groups": groups, "start": get_time(), "end": math.inf})
            if is_last:
                self.last_partition = record
                return
            time.sleep(length_s)
            record["end"] = get_time()
            self.run_command("dev", "heal", self.cluster_directory)

    def run_status_observer(self) -> None:
        while not self.nemesis_stop.wait(0.5):
            self.get_status()

    def run_processor_observer(self) -> None:
        """Record the idle share of the processors that this run may use."""
        names = {f"cpu{index}" for index in os.sched_getaffinity(0)}

        def read_ticks() -> tuple[float, int, int]:
            rows = [list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
            return get_time(), sum(row[3] + row[4] for row in rows), sum(map(sum, rows))

        previous = read_ticks()
        while not self.nemesis_stop.wait(0.5):
            current = read_ticks()
            self.records.append({"kind": "processors", "start": previous[0], "end": current[0], "idle_share": (current[1] - previous[1]) / max(1, current[2] - previous[2])})
            previous = current

    def run_sync_observer(self) -> None:
        generator = random.Random(f"{self.seed}/sync")
        while not self.nemesis_stop.wait(1):
            mount = generator.choice(MOUNTS)
            result = self.run_command("sync", f"{self.cluster_directory}/mounts/{mount}", "--timeout", "4", check=False)
            if result["exit_status"] == 0:
                self.records.append({"kind": "sync", "site": get_site(mount), "start": result["start"], "end": result["end"]})

    def run_fsck_observer(self) -> None:
        while not self.nemesis_stop.wait(5):
            result = self.run_command("fsck", "--cluster", self.cluster_directory, "--json", check=False)
            for site in json.loads(result["stdout"] or '{"sites": []}')["sites"]:
                if site["entry_count"] is not None:
                    self.records.append({"kind": "fsck", "site": site["name"], "start": result["start"], "end": result["end"], "violations": site["violations"][:5]})

    def start_thread(self, function: Callable[..., None], *arguments: Any) -> threading.Thread:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                self.thread_errors.append(traceback.format_exc())
        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def create_initial_tree(self) -> None:
        root = Path(self.cluster_directory, "mounts", MOUNTS[0])
        (root / "durable").mkdir()
        for mount in MOUNTS:
            (root / "causal" / mount / "marker").mkdir(parents=True)
            for channel in ("rename", "inplace", "mtime", "xattr", "owner"):
                (root / "causal" / mount / channel).write_bytes(make_content("0", 200))
            os.setxattr(root / "causal" / mount / "xattr", "user.sequence", b"0")
            (root / "causal" / mount / "symlink").symlink_to("0")
            (root / "causal" / mount / "size").touch()
            os.link(root / "causal" / mount / "size", root / "causal" / mount / "size_link")
            (root / "causal" / mount / "directory_group").mkdir()
            (root / "causal" / mount / "moved" / "0").mkdir(parents=True)
            os.utime(root / "causal" / mount / "mtime", (0, 0))
        for site in SITES:
            for name in ("names", "private"):
                (root / "site" / site / name).mkdir(parents=True)
            for method in ("flock", "lockf"):
                (root / "site" / site / f"{method}.lock").touch()
                (root / "site" / site / f"{method}.counter").write_bytes(make_content("0", 100))
            for index in range(int(self.duration_s / 15) + 3):
                (root / "site" / site / f"log.{index}").touch()
        for index in range(PERMANENT_DIRECTORY_COUNT):
            (root / "tree" / f"d{index:02}").mkdir(parents=True)
            (root / "tree" / f"d{index:02}" / f"anchor{index}").write_bytes(make_content(f"anchor{index}", 100))
        for slot in range(self.slot_count if "versions" in self.workloads else 0):
            (root / "versions" / str(slot)).mkdir(parents=True)
            (root / "versions" / str(slot) / "f").write_bytes(make_content(f"base{slot}", 6000 if slot % 3 else 100))
        create_handle_trees(root, self.workloads, self.duration_s)
        create_feature_trees(self, root)
        self.run_command("sync", "--cluster", self.cluster_directory)

    def record_history(self) -> None:
        if set(self.faults) & set(DISK_FAULTS):
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", self.directory / "slow_disk.so", Path(__file__).with_name("slow_disk.c"), "-ldl"], check=True)
        self.run_command("dev", "up", self.cluster_directory, "--mounts", "2", "--sites", str(len(SITES)), "--nodes", str(self.node_count),
                         "--loops", str(self.loop_count), "--loss", str(self.loss_percent), "--wan-mbit", str(self.wan_mbit), "--shards", str(self.shard_count))
        nodes = [node for site in SITES for node in self.active_nodes[site]]
        for action in ("kill", "start"):  # The restart and the remount give each process its group ID.
            self.control_nodes(action, nodes)
        for mount in MOUNTS:
            subprocess.run(["fusermount3", "-u", f"{self.cluster_directory}/mounts/{mount}"], check=True)
            self.start_mount(mount)
        self.create_initial_tree()
        self.start_time = get_time()
        self.records.append({"kind": "run", "seed": self.seed, "site_count": len(SITES), "start": self.start_time, "end": self.start_time, "wall_time": time.time(),
                             "mount_options": self.mount_options})
        if self.backlog_rate:
            self.load_process = subprocess.Popen([self.binary, "bench", "metadata", "--cluster", self.cluster_directory, "--rate", str(self.backlog_rate), "--duration", "3600",
                                                  "--directories", "2000", "--shared-entries", "2000", "--shared-paths"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for mount in MOUNTS:
            for index, workload in enumerate(self.workloads):
                client = Client(self, workload, mount, index)
                self.processes.append(multiprocessing.Process(target=client.run_workload, name=client.name))
                self.processes[-1].start()
        threads = [self.start_thread(nemesis, site) for site in self.fault_sites for nemesis in (self.run_node_nemesis, self.run_mount_nemesis)] + [self.start_thread(function) for function in (
            self.run_network_nemesis, self.run_status_observer, self.run_sync_observer, self.run_fsck_observer, self.run_processor_observer)]
        time.sleep(self.duration_s)
        self.nemesis_stop.set()
        self.stop_flag.value = 1
        self.stop_load()
        for thread in threads:
            thread.join()
        deadline = get_time() + 90
        for process in self.processes:
            process.join(max(0.0, deadline - get_time()))
            if process.exitcode != 0:
                self.thread_errors.append(f"client {process.name} has exit code {process.exitcode}")
        if self.thread_errors:
            raise HarnessError("; ".join(self.thread_errors))
        if self.loses_site:
            self.record_site_loss()
        else:
            self.record_final_state()

    def stop_load(self) -> None:
        if self.load_process:
            self.load_process.kill()
            self.load_process.wait()

    def record_final_counts(self) -> None:
        now = {"start": get_time(), "end": get_time()}
        for site in self.get_status()["sites"] if not self.backlog_rate else ():
            self.records.append({"kind": "final_counts", "site": site["name"], **now, **{key: site[key] for key in ("file_count", "directory_count")}})
        for site in SITES:
            root = f"{self.cluster_directory}/mounts/{site}-0"
            if "fileset" in self.workloads:
                usage = json.loads(self.run_command("usage", f"{root}/quota", "--json")["stdout"])
                self.records.append({"kind": "final_usage", "site": site, **now, "bytes": usage["bytes"], "file_count": usage["file_count"]})
            for owner, mode in itertools.product(SITES, JOURNAL_MODES) if "sqlite" in self.workloads else ():
                self.records.append({"kind": "final_database", "site": site, "owner": owner, "mode": mode, **now, **read_database(f"{root}/databases/{owner}.{mode}", self.directory)})

    def record_site_loss(self) -> None:
        """Destroy the last site during the last partition, retire it, and read the trees of the survivors."""
        self.get_status()
        self.control_nodes("kill", self.active_nodes[SITES[-1]])
        self.last_partition["end"] = get_time()
        self.run_command("dev", "heal", self.cluster_directory)
        result = self.run_command("site", "retire", "--cluster", self.cluster_directory, SITES[-1], "--timeout", "120", check=False)
        self.records.append({"kind": "site_loss", "site": SITES[-1], **{key: result[key] for key in ("start", "end", "exit_status", "stderr", "stdout")}})
        result = self.run_command("sync", "--cluster", self.cluster_directory, "--timeout", "120", check=False)
        self.records.append({"kind": "final_sync", **{key: result[key] for key in ("start", "end", "exit_status", "stderr")}})
        for site in SITES[:-1]:
            self.records.append({"kind": "final_tree", "site": site, "start": get_time(), **walk_tree(f"{self.cluster_directory}/mounts/{site}-1", True), "end": get_time()})

    def record_final_state(self) -> None:
        roots = [f"{self.cluster_directory}/mounts/{site}-1" for site in SITES]
        with ProcessPoolExecutor(len(SITES)) as pool:
            self.last_partition["end"] = heal_time = get_time()
            self.run_command("dev", "heal", self.cluster_directory)
            time.sleep(3)
            while True:
                start = get_time()
                digests = list(pool.map(compute_tree_digest, roots))
                self.records.append({"kind": "convergence", "heal_time": heal_time, "start": start, "end": get_time(), "digests": digests})
                if len(set(digests)) == 1 or start > heal_time + CONVERGENCE_LIMIT_S:
                    break
            result = self.run_command("sync", "--cluster", self.cluster_directory, check=False)
            self.records.append({"kind": "final_sync", **{key: result[key] for key in ("start", "end", "exit_status", "stderr")}})
            if result["exit_status"] == 0:
                self.record_final_counts()
                # After sync, each site must hold all bytes on two replicas: isolate the sites and kill one node in each.
                self.run_command("dev", "partition", self.cluster_directory, *SITES)
                self.control_nodes("kill", [random.Random(f"{self.seed}/{site}").choice(self.active_nodes[site]) for site in SITES])
            for site in SITES:
                mount_point = self.directory / f"fresh-{site}"
                mount_point.mkdir()
                self.fresh_mounts.append(str(mount_point))
                self.run_command("mount", "--cluster", self.cluster_directory, "--site", site, "--log-file", f"{self.cluster_directory}/logs/fresh-{site}.log", str(mount_point))
            start = get_time()
            for site, tree in zip(SITES, pool.map(walk_tree, self.fresh_mounts[-len(SITES):], [True] * len(SITES))):
                self.records.append({"kind": "final_tree", "site": site, "start": start, "end": get_time(), **tree})

    def collect_history(self) -> list[Record]:
        records = list(self.records)
        for path in self.directory.glob("client-*.jsonl"):
            records += [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]
        return sorted(records, key=lambda record: record["start"])

    def clean_up(self) -> None:
        self.nemesis_stop.set()
        self.stop_flag.value = 1
        self.stop_load()
        for process in self.processes:
            if process.is_alive():
                process.kill()
        for table in self.firewall_tables:
            subprocess.run(["nft", "delete", "table", "inet", table], check=False)
        for mount_point in self.fresh_mounts:
            subprocess.run(["fusermount3", "-uz", mount_point], capture_output=True, check=False)
        self.run_command("dev", "down", self.cluster_directory, check=False)
        if str(self.directory) in Path("/proc/mounts").read_text():
            raise HarnessError(f"a mount below {self.directory} remains after `dev down`")
        shutil.rmtree(self.directory)
