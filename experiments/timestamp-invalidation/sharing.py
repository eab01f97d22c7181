"""One mount renames files that a second mount has cached. Usage: sharing.py PANDOFS CLUSTER"""

import json
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

FILE_COUNT = 300
pandofs, cluster = sys.argv[1], Path(sys.argv[2])
mount_point = cluster / "reader"
writer, reader = cluster / "mounts/austin-0/sharing", mount_point / "sharing"


def create_cached_file(name):
    (writer / name).touch()
    for _ in range(20):
        (reader / name).stat()


def time_rename(name):
    start = time.perf_counter()
    (writer / name).rename(writer / f"{name}.renamed")
    return round((time.perf_counter() - start) * 1000, 2)


def measure_sharing(mount_process):
    writer.mkdir()
    latencies, stale_count = [], 0
    for name in map(str, range(FILE_COUNT)):
        create_cached_file(name)
        latencies.append(time_rename(name))
        stale_count += (reader / name).exists()
    create_cached_file("paused")
    mount_process.send_signal(signal.SIGSTOP)
    paused_latency = time_rename("paused")
    # The kernel answers at once if it still has the old name, and otherwise waits for the mount.
    check = subprocess.Popen(["test", "-e", reader / "paused"])
    time.sleep(0.1)
    mount_process.send_signal(signal.SIGCONT)
    return {
        "rename_ms": statistics.median_high(latencies),
        "stale_count": stale_count,
        "paused_rename_ms": paused_latency,
        "is_paused_stale": check.wait() == 0,
    }


mount_point.mkdir()
command = [pandofs, "mount", "--foreground", "--cluster", cluster, "--site", "austin", mount_point]
with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
    try:
        while not mount_point.is_mount() and process.poll() is None:
            time.sleep(0.01)
        print(json.dumps(measure_sharing(process)))
    finally:
        process.send_signal(signal.SIGCONT)
        process.terminate()
