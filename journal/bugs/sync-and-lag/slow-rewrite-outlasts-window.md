# A slow or restarted rewrite outlasted the recovery window

Found by a model tester.

- **Symptom.** After the loss of the site, only the fragment of a synced file remained.
- **Cause.** The old version was freed 30 to 60 s after its discard, whatever the job did.
- **Fix.** Its touch stays while the origin has a file of that owner open from that time, or keeps changing the name.
- **Cost.** Space, and a call to each shard of the origin every 4 s. See [the decision](../../completeness-from-rows.md).
- **Test.** The cases `slow_rewrite_leaves_only_fragment`, `slow_successor_leaves_only_fragment` and `aborted_rewrites_leave_only_fragment`, and the tests `a_discarded_version_stays_while_*`.
