# `bench costs` showed less than one shard per call

Found by a run of CI on an overloaded machine.

- **Symptom.** `calls.shards` was 0.92 per call, and `costs_are_counted_per_call` failed.
- **Cause.** By reading, shards were counted before a commit and calls after it, so an interval could hold only the latter.
- **Fix.** Both are counted after the commit.
- **Cost.** None.
- **Test.** `costs_are_counted_per_call`, unchanged. It shows the bug only under load.
