"""The load of scripts/bench-shared-log. Arguments: the directory of the mounts, their number, and the seconds of a step."""

import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

BASE_MOUNT_COUNT = 4
START_DELAY_SECONDS = 1


def append_lines(path: Path, writer_index: int, start_time: float, duration: float) -> list[float]:
    """Returns the seconds that each append took. A failed append raises its error."""
    time.sleep(max(0, start_time - time.monotonic()))
    latencies: list[float] = []
    while (call_time := time.monotonic()) < start_time + duration:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(descriptor, b"%d %d\n" % (writer_index, len(latencies)))
        os.close(descriptor)
        latencies.append(time.monotonic() - call_time)
    return latencies


def check_log(path: Path, expected_counts: list[int]) -> None:
    counts = [0] * len(expected_counts)
    for line in path.read_text().splitlines():
        writer_index, line_index = map(int, line.split())
        if line_index != counts[writer_index]:
            sys.exit(f"{path} has line {line_index} of writer {writer_index} instead of line {counts[writer_index]}")
        counts[writer_index] += 1
    if counts != expected_counts:
        sys.exit(f"{path} has {counts} lines of the writers, which have appended {expected_counts}")


def measure_rate(mounts_directory: Path, mount_count: int, duration: float, name: str) -> float:
    paths = [mounts_directory / f"austin-{index}" / name for index in range(mount_count)]
    with multiprocessing.Pool(mount_count) as pool:
        start_time = time.monotonic() + START_DELAY_SECONDS
        arguments = [(path, index, start_time, duration) for index, path in enumerate(paths)]
        results = pool.starmap(append_lines, arguments, chunksize=1)
        elapsed_seconds = time.monotonic() - start_time
    counts, latencies = [len(result) for result in results], [each for result in results for each in result]
    check_log(paths[0], counts)
    rate = len(latencies) / elapsed_seconds
    print(
        f"{mount_count} mounts: {rate:.0f} appends/s, median {1000 * statistics.median(latencies):.1f} ms, "
        f"maximum {1000 * max(latencies):.0f} ms, {min(counts)} to {max(counts)} appends for each mount"
    )
    return rate


if __name__ == "__main__":
    directory, seconds = Path(sys.argv[1]), float(sys.argv[3])
    base_rate = measure_rate(directory, BASE_MOUNT_COUNT, seconds, "first.log")
    print(f"ratio {measure_rate(directory, int(sys.argv[2]), seconds, 'second.log') / base_rate:.2f}")
