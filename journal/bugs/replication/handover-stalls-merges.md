# A handover stalls merges and calls for 0.5 s

**Symptom.** In one seed of `a_handover_delays_a_stream_by_about_one_round_trip`, a file took 786 ms to become visible. After an unrelated
change, none of 240 seeds did, so the failure needed a rare timing.

**Wrong guesses.** The delay was 300 ms more than expected, which is also the time for which a cut waits for file data. It was close to the
timeout of a poll too. A trace of the polls ruled out both.

**Cause.** The `Prepare` of a merge reached a shard in the 2 ms in which it had no leader. The coordinator asked all shards for the outcome once,
in the same 2 ms, and gave up. The other shards kept the locks until their own recovery began, 400 to 500 ms later. Every local
call across shards had the same problem.

**Fix.** The coordinator repeats its question until the participants take over. In virtual time, with 1,000 `mkdir` a second during a handover, the slowest call took
502 to 505 ms in seven of eight seeds, and now takes 36 to 58 ms in all eight.
