# Cycles slowed the callers that wait for each reply

- **Found by** `catch_up_starves_rename`, before the release of [cycles](../../event-loop-cycles.md). On idle cores it could not write its backlog in 150 s, in three runs of three, while 0.4.0 could.
- **Symptom.** One site with 3 nodes and about 320 pending calls completed a third fewer calls than 0.4.0, on a machine that was 90% idle.
- **Cause.** Each loop slept for 40% of the time. The design assumed that a call lasts four cycles, so that 25 µs for each pending call would keep the loop full. The counters refute that for this
  load, in which a call has 1.6 shards on average. The earlier comparison had at most 64 callers.
- **Wrong guess.** The case's missing verdict had been put down to a busy machine. There, both releases have the same rate, which hid the regression.
- **Fix.** A loop has no cycles while half of the machine's cores are idle. A shorter interval was not tried, because the saved processor time has no use on such a machine.
- **Cost.** The processor time of these runs is again that of 0.4.0: 5.6 cores, against 3.1 with cycles. The load at full size, whose nodes have two cores, was not run again.
- **Tests.** `a_loop_beside_idle_cores_has_no_cycles`, and that case.

The table has the calls a second at the site that writes the backlog, in intervals of 10 s, from three alternating runs on an idle 32-core machine.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Before the fix, 80 s | 19,600 to 30,200 | 15,300 to 18,000 |
| With the fix, 30 s | 17,800 to 29,900 | 24,100 to 31,700 |
