"""Prints what a machine and one node process on it have used so far, once a second, until that process ends.

Usage: python3 record_machine.py NODE_NAME PID

The lines have the format of `pandofs bench counters`, and summarize_run.py reads both.
"""

import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

MICROSECONDS_PER_TICK = 1_000_000 // os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def read_machine_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        counters[f"machine.{state}_us"] = int(ticks) * MICROSECONDS_PER_TICK
    for device in Path("/sys/block").iterdir():
        if (device / "device").exists():
            fields = [int(field) for field in (device / "stat").read_text().split()]
            counters["disk.written_bytes"] += fields[6] * SECTOR_BYTES
            counters["disk.busy_us"] += fields[9] * 1000
    for interface in Path("/sys/class/net").iterdir():
        if (interface / "device").exists():
            counters["network.sent_bytes"] += int((interface / "statistics/tx_bytes").read_text())
    return counters


def read_thread_times(pid: int) -> dict[tuple[str, str], int]:
    """Returns, by thread id and counter, the microseconds in which a thread has run, and has waited for a processor."""
    times = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, (running, queued, _) = (thread / "comm").read_text().strip(), (thread / "schedstat").read_text().split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        times[thread.name, f"threads.{name}.running_us"] = int(running) // 1000
        times[thread.name, f"threads.{name}.queued_us"] = int(queued) // 1000
    return times


def record_machine(node: str, pid: int) -> None:
    # Threads that have ended keep their last values.
    thread_times: dict[tuple[str, str], int] = {}
    while True:
        try:
            thread_times |= read_thread_times(pid)
            resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        except (FileNotFoundError, ProcessLookupError):
            return
        counters = read_machine_counters()
        counters["resident_bytes"] = resident_pages * os.sysconf("SC_PAGE_SIZE")
        for (_, name), microseconds in thread_times.items():
            counters[name] += microseconds
        print(json.dumps({"node": node, "unix_seconds": time.time(), "counters": counters}), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    record_machine(sys.argv[1], int(sys.argv[2]))
