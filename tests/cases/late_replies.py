"""Delays a process between the reply to its request and the start of that reply's timeout in the kernel."""

import os
import time
from collections.abc import Callable
from pathlib import Path

from common import PROCESS_CONTEXT, MissingRequirementError

TRIAL_COUNT = 10
*OTHER_PROCESSORS, BUSY_PROCESSOR = sorted(os.sched_getaffinity(0))


def reserve_processor() -> None:
    """Call before the cluster starts, so that none of its threads is delayed."""
    if not OTHER_PROCESSORS:
        raise MissingRequirementError("the case needs two processors")
    os.sched_setaffinity(0, OTHER_PROCESSORS)


def keep_leases(directory: Path) -> None:
    """A mount holds leases only while it is busy."""

    def repeat_lookup() -> None:
        while True:
            (directory / "absent").exists()
            time.sleep(0.001)

    PROCESS_CONTEXT.Process(target=repeat_lookup).start()


def sees_old_state(is_old: Callable[[], bool], change_state: Callable[[], None]) -> bool:
    """Calls `change_state` while a first call of `is_old` is delayed. Returns whether a second one gives True."""
    has_started, is_changed, is_seen = (PROCESS_CONTEXT.RawValue("b", 0) for _ in range(3))

    def read_twice() -> None:
        os.sched_setaffinity(0, {BUSY_PROCESSOR})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        # The child gets the processor as soon as the parent waits for its reply, and keeps it.
        if os.fork() == 0:
            has_started.value, deadline = 1, time.monotonic() + 1
            while not is_changed.value and time.monotonic() < deadline:
                pass
            os._exit(0)
        is_old()
        is_seen.value = is_changed.value and is_old()

    # Earlier timeouts elapse.
    time.sleep(0.5)
    process = PROCESS_CONTEXT.Process(target=read_twice)
    process.start()
    while not has_started.value:
        assert not process.exitcode
        time.sleep(0.001)
    time.sleep(0.005)
    change_state()
    is_changed.value = 1
    process.join(1)
    return bool(is_seen.value)
