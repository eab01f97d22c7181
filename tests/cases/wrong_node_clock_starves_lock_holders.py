#!/usr/bin/env python3
"""The wall clock of one node of three is 60 s ahead. 16 jobs of one mount each hold LOCK_COUNT locks, and create directories and files for 15 s.
Control: the clocks agree. Right outcome: no call fails or takes over 15 s."""

import fcntl
import os
import resource
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

JOB_COUNT, LOCK_COUNT, MAX_LATENCY_SECONDS = 16, int(os.environ.get("LOCK_COUNT", 300)), 15
CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <time.h>
static int offset;
__attribute__((constructor)) static void read_arguments(int count, char **arguments) {
    if (count > 3 && !strcmp(arguments[1], "server") && !strcmp(arguments[3], "austin-1")) offset = 60;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*original)(clockid_t, struct timespec *);
    if (!original) original = dlsym(RTLD_NEXT, "clock_gettime");
    int result = original(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += offset;
    return result;
}
"""


def check_jobs(work_directory: Path) -> Result:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    Path("clock.c").write_text(CLOCK_SOURCE)
    run_command("gcc", "-shared", "-fPIC", "-o", "clock.so", "clock.c", "-ldl")
    environment = None if IS_CONTROL else {**os.environ, "LD_PRELOAD": str(work_directory / "clock.so")}
    mount = Cluster(work_directory, "--sites 1 --shards 6", environment).get_mount("austin")
    results, barrier = PROCESS_CONTEXT.Queue(), PROCESS_CONTEXT.Barrier(JOB_COUNT + 1)

    def run_job(index: int) -> None:
        os.setsid()
        directory, latency, count, errors = mount / f"job-{index}", 0.0, 0, []
        directory.mkdir()
        descriptors = [os.open(directory / f"lock-{number}", os.O_CREAT | os.O_RDONLY) for number in range(LOCK_COUNT)]
        for descriptor in descriptors:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        barrier.wait()
        deadline = time.monotonic() + 15
        while (start_time := time.monotonic()) < deadline:
            count += 1
            try:
                (directory / str(count)).mkdir()
                (directory / str(count) / "file").write_text("x")
            except OSError as error:
                errors.append(error.errno)
            latency = max(latency, time.monotonic() - start_time)
        results.put((count, latency, errors))

    for index in range(JOB_COUNT):
        PROCESS_CONTEXT.Process(target=run_job, args=(index,)).start()
    barrier.wait(90)
    counts, latencies, errors = zip(*(results.get(timeout=60) for _ in range(JOB_COUNT)))
    errors = [error for job_errors in errors for error in job_errors]
    return Result(not errors and max(latencies) < MAX_LATENCY_SECONDS, f"{sum(counts)} iterations, the longest of {max(latencies):.1f} s, {errors=}")


run_case(check_jobs, commands=["gcc"])
