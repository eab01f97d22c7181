# Cycles delay the calls that queue for one file

- **Found by** [a benchmark](../../cost-of-0.5.0.md#after-those-changes), before the release of [cycles](../../event-loop-cycles.md).
- **Symptom.** A log that 64 mounts share fell from 322 to 137 appends a second on an idle machine, while 4 mounts became faster.
- **Cause.** The 63 `Acquire` calls that waited for the delegation counted as pending, so the leader slept for up to 3 ms in each step of a serial chain.
  `cycles.sleep_us` showed it asleep for half of the time. The minimum utilization did not prevent that, because each append causes dozens of requests.
  Polling is not needed for the regression: it also appeared on a busy machine, where nothing polls.
- **Options.** Exempting `Acquire` and `WaitForLock` by their type would miss a hot row lock. A rule that compares the pending calls with the arrivals would need
  new thresholds, and those dozens of requests could defeat it. Neither was built.
- **Fix.** A call does not count while it waits for a delegation, a file lock, a recall, a row lock or its own earlier attempt (`runtime/src/pending_calls.rs`).
- **Limit.** A coordinator cannot see that a call waits for a row lock of another node. It counts that call until the brief wait ends, and the call queues without locks.
- **Tests.** `calls_that_wait_for_a_delegation_do_not_count_for_batching` and `calls_that_queue_for_one_lock_do_not_count_for_batching`.

`scripts/bench-shared-log 64 3` ran with three builds in turn, on 7 cores of a **busy** machine. The fix was not measured on an idle one.

| Build | Appends a second with 64 mounts |
|---|---|
| 5ddbb165, without cycles | 212, 121, 209 |
| 23cd0842 | 64, 79, 107 |
| With the fix | 187, 139, 221 |

One site at 15,000 calls a second still has as many cycles (5,636 and 6,176 in 8 s, against 5,811 and 6,279), and sleeps 13% less. Its median latency was 88 and 34 ms,
against 47 and 28 ms. It fell with each of those four runs on the busy machine, so they do not show whether the fix costs latency.
