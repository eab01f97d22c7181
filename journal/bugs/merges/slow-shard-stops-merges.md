# One slow node stopped the merges of its site

**Found by** a run on five sites of 40 machines at 30,000 calls a second. Two sites merged nothing for 45 to 50 s, and their writes reached no other
site, while local calls went on.

**Cause.** At each of them, one data node was saturated, and its requests queued for about 0.7 s. Four fixed times then failed in turn:

- A poll was discarded unless all shards answered within 700 ms. Without a poll there is no cut. A failed poll also ended the limit on local calls.
- A step was aborted if its shard did not report its progress within 0.5 s. That time doubled after a failure, and fell back after each success.
- A shard that had been prepared for 400 ms asked all others for the outcome, which aborts the job on one that has yet to log its `Prepare`.
- Maintenance followed each failed merge at once, and waited for the same shard.

**Fix.** An overdue poll is repeated and stays valid, for up to 10 s. The first that completes counts, and the others are dropped, so the checks for
rollbacks still see one sequence of polls. The limit on calls ends after 2 s without one. The timeouts of steps grow with the time of recent polls. A poll names a job until
its `Prepare` is answered, and a shard recovers such a job only after 1.5 s. Maintenance keeps its interval while a merge is due.

**Remains.** A `Prepare` and the question for its outcome each have 1 s, as for local calls. A node that is slower than that still fails jobs.

**Test.** `a_shard_that_answers_late_delays_merges_and_fails_none`.
