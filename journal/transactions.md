# Transactions inside a site

## Problem

A file system call discovers its rows as it goes: a rename reads two entries, then the file that one of them names,
then perhaps a whole name group and the records that need pins. Most calls stay on one shard and must cost one Raft
round. Merges share the same rows, and must neither starve local calls nor be starved by them.

## Options

These were compared on paper. Only the chosen one was built.

| Question | Rejected | Chosen |
|---|---|---|
| Concurrency control | Optimistic validation needs a version per row, and a merge of thousands of rows would fail it nearly always. | Locks in the leader's memory, logged only by a `Prepare`. |
| Shape of a call | An asynchronous body puts an await on every read, and cannot know its timestamp until it ends. | A synchronous closure that is rerun when a row is remote or contended. The last run has all locks, so its timestamp is the commit timestamp. |
| Commit timestamp | The maximum of the participants' proposals differs from the timestamp inside the operations. A cut could then fall between the two, and a backdated pin could beat a move that it must lose to. | One timestamp, chosen by the coordinator. Joining a shard holds its watermark, so no participant needs a say. |
| Snapshots | Row versions turn each point read into a range scan, and commutative deltas commit out of timestamp order. | An engine snapshot, plus a replay of the commits between opening and sealing. Rows have no versions. |
| Deadlocks | Never waiting while holding a lock starves `chmod` on a busy split directory, which needs exclusive locks on all its partitions at once. | Wait 10 to 20 ms for a local holder and not at all for a merge; then release everything and queue. |
| Refused calls | Not recording `EEXIST` saves a log write, but a delayed duplicate could succeed after the client was told that it failed. | Every outcome is recorded in the session row. |

## Applying a commit ahead of the log

With parallel commit the client has its reply after one round, but the locks would stay until `Resolve` is logged, so
`mkdir d; touch d/f` would pay three log writes rather than two. The leader now applies the effects when it learns the
outcome. The first design of this was wrong, which was noticed before it was written: a leader that applied early, lost
the `Resolve` entry with its leadership, and was elected again would have had no intent left, while its followers kept
theirs and could apply it over newer rows later. The intent row therefore stays until the entry is applied, and a new
leader logs `Resolve` first for any intent that already has a decision.

## Evidence

`crates/store/tests/ledger` runs transfers on three simulated sites under power loss, pauses, clock jumps of 10 s,
one-way partitions, loss, duplication and reordering. It checks sums, causal order and exactly-once execution in
snapshots taken during the faults. The first 480 seeds passed without a change to the store.
