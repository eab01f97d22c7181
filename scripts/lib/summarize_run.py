"""Tells where the time of a run went, from the lines of `pandofs bench counters` and of record_machine.py.

Usage: python3 summarize_run.py START END FILE...

START and END are Unix times. The name of a node must start with that of its site and a hyphen.
"""

import json
import math
import sys
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

# A node has finished a phase when it has done this fraction of it, because the load goes on beside a backlog.
FINISHED_FRACTION = 0.95
PHASES = {"Receiving": "stream.received_bytes", "Merging": "merges.operations"}
MERGE_STAGES = (
    *("time_us", "poll_age_us", "step_0_us", "step_1_us", "later_steps_us", "prepare_us", "apply_us"),
    *("replies.topology_us", "replies.data_p50_us", "replies.data_p90_us", "replies.data_last_us"),
    *("topology_work_us", "topology_lock_wait_us"),
)


@dataclass
class Series:
    times: list[float] = field(default_factory=list)
    values: list[int] = field(default_factory=list)

    def interpolate_value(self, time: float) -> float:
        """A counter has no samples before it is first incremented."""
        index = bisect_left(self.times, time)
        if index == 0:
            return 0
        if index == len(self.times):
            return self.values[-1]
        fraction = (time - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return self.values[index - 1] + fraction * (self.values[index] - self.values[index - 1])


@dataclass
class Node:
    name: str
    series: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))

    def get_increase(self, start: float, end: float, *counters: str) -> float:
        return sum(self.series[name].interpolate_value(end) - self.series[name].interpolate_value(start) for name in counters)

    def find_finish_time(self, start: float, end: float, counter: str) -> float:
        series = self.series[counter]
        target = series.interpolate_value(start) + FINISHED_FRACTION * self.get_increase(start, end, counter)
        return min(end, series.times[bisect_left(series.values, target)]) - start

    def describe_usage(self, start: float, end: float) -> dict[str, float]:
        """Percentages of the machine's processors, of one thread's time, or of the disk's time; and rates in MB/s."""
        duration_us = (end - start) * 1e6
        states = [name for name in self.series if name.startswith("machine.")]
        threads = [name for name in self.series if name.startswith("threads.") and name.endswith(".running_us")]
        capacity_us = self.get_increase(start, end, *states) or math.nan
        server_us = self.get_increase(start, end, *threads)
        idle_us = self.get_increase(start, end, "machine.idle_us", "machine.iowait_us")
        stolen_us = self.get_increase(start, end, "machine.steal_us")
        usage = {
            "Machine: node process, %": 100 * server_us / capacity_us,
            "Machine: kernel and other processes, %": 100 * (1 - (server_us + idle_us + stolen_us) / capacity_us),
            "Machine: withheld by the hypervisor, %": 100 * stolen_us / capacity_us,
            "Machine: idle, %": 100 * idle_us / capacity_us,
            "Disk busy, %": 100 * self.get_increase(start, end, "disk.busy_us") / duration_us,
            "Disk writes, MB/s": self.get_increase(start, end, "disk.written_bytes") / duration_us,
            "Sent, MB/s": self.get_increase(start, end, "network.sent_bytes") / duration_us,
            "Event loop waits for a processor, %": 100 * self.get_increase(start, end, "threads.metadata-0.queued_us") / duration_us,
            "Merge steps, %": 100 * self.get_increase(start, end, "merges.data_work_us", "merges.topology_work_us") / duration_us,
        }
        return usage | {f"Thread {name.split('.')[1]}, %": 100 * self.get_increase(start, end, name) / duration_us for name in threads}


def load_nodes(paths: Iterable[Path]) -> list[Node]:
    nodes: dict[str, Node] = {}
    for path in paths:
        # A recording that was killed can end inside a line.
        for line in path.read_text().split("\n")[:-1]:
            sample = json.loads(line)
            node = nodes.setdefault(sample["node"], Node(sample["node"]))
            for name, value in sample["counters"].items():
                node.series[name].times.append(sample["unix_seconds"])
                node.series[name].values.append(value)
    return list(nodes.values())


def get_percentiles(values: Iterable[float]) -> list[float]:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return [ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1)]


def print_table(header: Sequence[str], rows: Iterable[tuple[str, Sequence[float]]]) -> None:
    print(f"| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for label, values in rows:
        print(f"| {label} | {' | '.join(f'{value:,.1f}' for value in values)} |")
    print()


def print_phases(sites: dict[str, list[Node]], start: float, end: float) -> None:
    rows = []
    for label, counter in PHASES.items():
        for site, nodes in sites.items():
            if times := [node.find_finish_time(start, end, counter) for node in nodes if node.get_increase(start, end, counter) > 0]:
                rows.append((f"{label}, {site}", get_percentiles(times)))
    print_table(["Phase: seconds until nodes have finished", "Half", "90%", "Last"], rows)


def print_merges(sites: dict[str, list[Node]], start: float, end: float) -> None:
    def sum_by_site(counter: str) -> list[float]:
        return [sum(node.get_increase(start, end, counter) for node in nodes) for nodes in sites.values()]

    def divide_by_merges(counter: str, unit: int = 1) -> list[float]:
        return [total / unit / (count or math.nan) for total, count in zip(sum_by_site(counter), sum_by_site("merges"), strict=True)]

    rows = [(f"`{name}` a second", [total / (end - start) for total in sum_by_site(name)]) for name in ("calls", "merges.operations", "merges")]
    rows += [(f"`{name}` for each merge", divide_by_merges(f"merges.{name}")) for name in ("operations", "topology_operations")]
    rows += [(f"`{stage.removesuffix('_us')}`, ms", divide_by_merges(f"merges.{stage}", 1000)) for stage in MERGE_STAGES]
    rows.append(("Maintenance, ms", divide_by_merges("maintenance.time_us", 1000)))
    print_table(["Merges", *sites], rows)


def print_usage(sites: dict[str, list[Node]], start: float, end: float) -> None:
    leaders = [max(nodes, key=lambda node: node.get_increase(start, end, "merges")) for nodes in sites.values()]
    others = [node for nodes in sites.values() for node in nodes if node.get_increase(start, end, "merges.data_work_us") > 0]
    leader_usage, other_usage = ([node.describe_usage(start, end) for node in nodes] for nodes in (leaders, others))
    labels = dict.fromkeys(label for usage in leader_usage + other_usage for label in usage)
    rows = [
        (label, [*get_percentiles(usage.get(label, 0) for usage in other_usage), *(usage.get(label, 0) for usage in leader_usage)])
        for label in labels
    ]
    print_table(["Usage", "Data leaders: median", "90%", "Most", *(f"Topology leader {node.name}" for node in leaders)], rows)


def print_slowest_nodes(sites: dict[str, list[Node]], start: float, end: float) -> None:
    """Compares the node whose merge steps take longest with the median one: has it more work, or is it slower?"""
    rows = []
    for nodes in sites.values():
        work_times = {node.name: node.get_increase(start, end, "merges.data_work_us") for node in nodes}
        if not (nodes := [node for node in nodes if work_times[node.name] > 0]):
            continue
        slowest = max(nodes, key=lambda node: work_times[node.name])
        ratios = []
        for counter in ("merges.data_work_us", "merges.operations", "threads.metadata-0.running_us", "machine.steal_us"):
            median = get_percentiles(node.get_increase(start, end, counter) for node in nodes)[0]
            ratios.append(slowest.get_increase(start, end, counter) / (median or math.nan))
        rows.append((slowest.name, ratios))
    print_table(["Slowest data node against the median", "Step time", "Operations", "Event loop time", "Withheld time"], rows)


def print_summary(nodes: Iterable[Node], start: float, end: float) -> None:
    sites = defaultdict(list)
    for node in sorted(nodes, key=lambda node: node.name):
        sites[node.name.split("-")[0]].append(node)
    for print_section in (print_phases, print_merges, print_usage, print_slowest_nodes):
        print_section(sites, start, end)


if __name__ == "__main__":
    print_summary(load_nodes(map(Path, sys.argv[3:])), float(sys.argv[1]), float(sys.argv[2]))
