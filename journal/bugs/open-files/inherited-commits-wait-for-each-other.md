# After a failover, two commits of one file waited for each other for 10 s (partly open)

Found by reading, beside [another bug of that moment](../mappings/busy-file-hides-watches-after-failover.md).

- **Symptom.** With three writers of one file, a `write` took 12 s after a node was killed.
- **Cause.** The reply to a commit waits for the refreshes of the other mounts, and a mount's refresh waits for the reply to its own commit. The leader breaks that cycle
  by the order of the commits. A new leader did not know the order of those that its predecessor had applied and not answered.
- **Fix.** It orders them by the times of their versions, before all commits of its own term.
- **What remains.** The report for a further shard of a commit names no version, so those are ordered by arrival. If that order is wrong, a mount whose own commit
  has not returned yet can get a later size only after the later commit has returned.
- **Cost.** None.
- **Test.** `commits_that_a_new_leader_answers_do_not_wait_for_each_other`.

## A stall that remains

In 2 of 16 runs of the promise checker after the fix, on 4 overloaded cores, all changes of both mounts of a site stood still for 6 to 11 s. Each stall began during the pause of a node,
and ended 250 ms after one of the mounts was killed. No answer was wrong. The seven runs that traced long waits did not show it, nor did 60 seeds in virtual time with four files
and two or three writers.

By reading, two commits can each have files on two shards, and name them in opposite order. A new leader of the earlier commit's first shard learns of the later commit only from
its report, which follows the reply of the other shard. That reply waits for the earlier committer's refresh.

| Option | Verdict |
|---|---|
| A mount reports a refresh as served once its own commit has stalled across a change of leader | Not built. Without a cycle, `sendfile` could then use an old size after another mount's commit has returned. |
| The coordinator tells the leaders of all files of a repeated commit, before it waits | Left to try. It needs a new message. |
