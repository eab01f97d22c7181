# Deterministic simulation

## Problem

The promises are about every state of every site, but the shards of a site apply a transaction at different instants,
and a client sees only a few states. The target was 100,000 seeds in about ten minutes on 32 cores, which leaves 0.2
CPU seconds for each.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Checking every commit | Running `fsck` on the live tables sees half-applied transactions. Snapshots alone see about one state a second. | Record what the replicas apply, replay it in timestamp order, and require each real snapshot to equal the replay. |
| Causal order and atomicity | A general history checker has to search. | Single-writer ledgers whose states are all distinct, so a site's files name a position and the check is a comparison of vectors. |
| Keeping probes out of production | `cargo build --release` unifies a feature across the workspace. | `cfg!(debug_assertions)`, and a `simulation` profile. It also turns on the engine's check that an inserted key is absent, which is what noticed the first bug below. |
| Planted bugs | A feature has the same problem, and clutters the code. A patch for each bug needs a build for each. | One patch, applied to a copy, with an environment variable that selects the bug. It has to be refreshed when the lines around a bug change. |
| Parallelism | Threads: the layers of a node refer to each other, so a simulated node is never freed. | Child processes that run ten seeds each. |

The first profile already met the target, at 0.19 s a seed with mimalloc, short runs and small log segments. It was flat:
allocation 13%, `memcmp` and `memmove` 9%, zstd contexts 3%. Nothing in the production code was changed for speed. With collection and
membership changes a seed costs more; docs/testing.md has the current figure.

## Bugs found

| Bug | Frequency | Cause and fix |
|---|---|---|
| A merge was applied twice | 9 of the first 1,000 seeds | A new topology leader recognizes a prepared job by its job lock, which only a step took. A merge without directory operations had no step on the topology shard, so the leader read the old merged vector and merged again. Every job now takes the lock. |
| The edits of a failed `close` were saved later | 1 of 600 | The check of an open file's location held the file's state across its call, so the next `open` joined that state. It now holds a weak reference. |
| The same, by another path | 1 of 200 | The periodic commit waited for the version lock behind the `close`. It now does nothing if no writer is left. |
| A drain was acknowledged and then forgotten | 1 of about 1,000 | Draining a node in state `Dead` changed nothing, so the node became active when it returned. It is now marked as draining. |
| A node stopped on a failed assertion | 2 of 1,500 | Compaction started a checkpoint of the chunk index during the periodic one. They now share a lock. |
| `fsck` reported a healthy site as not checked | 1 seed of a large run | It stops after two failures to create a snapshot, because each has waited 12 s for a leader. A leader change between opening and sealing fails at once, but was counted too. It now gets the eight attempts of any other leader change. |
| A healthy site refused its clients for 26 minutes | 1 seed of a large run | The clients had a timestamp from a node whose clock was that far ahead. No node had stored it before the site lost power, and nodes refuse a client's timestamp that is more than 10 s ahead. After a timeout, a client now reads from every leader and adopts their highest timestamp. |
| `rmdir` of an empty directory was refused as inconsistent | 1 of 200 at one commit | The removal of its last subdirectory was applied on the entry's shard, but still prepared on the topology shard, where the two calls shared no lock. A call now locks the parent that a directory leaves. |
| A node refused to start after one corrupted byte | 2 of 4,000 | The byte was in a segment's format version, which then looked newer. The version is now written twice. |
| A merge and a local `unlink` wrote the same expiry row | 1 of about 7,000 | The merge took its timestamp before it waited for the file's lock, and under clock skew another node gave the `unlink` the same one. A job now takes it after its locks. |

## Wrong guesses in the checks

- A listing of a split directory is not always one snapshot. After a leader change it continues on a new one, so a
  concurrent rename can hide both names. That is the documented rule and what POSIX allows; such a listing now gets the
  weaker check.
- The first ledger check made a writer depend on everything that any client of its site had seen. Under clock skew, two
  calls of different clients on different shards can get timestamps against their real-time order, so another site can
  show the later one alone. Causal order covers what a client has itself read or written, and the check now says so.
- A writer whose conflict copy disappears, and who opened it by inode, saves it as `recovered-INODE` in the root. The
  check of appends reported those lines as lost.
- A run can end while a purge is applied on only some shards, which the replay reported as an invalid tree. It now stops
  at the final snapshot.
- The tree was required to stay the same once the calls had returned. But a node retries a transaction for 3 s, and one
  `mkdir` committed 0.4 s after its client had timed out, which `ETIMEDOUT` allows. After an unknown outcome, the first
  digest is now taken 5 s later, within the same 30 s.
- A planted bug that skips the leadership check of reads seemed to be caught twice, after 115 and 282 seeds. Both
  failures were other bugs from the table above. The listing check did catch it once, after 45 seeds, but at a later
  commit not in 1,500, so it is not in the patch. A stale read needs a deposed leader, a client that still asks it, and
  a write through the new leader, all within about half a second.

## Large runs

| Commit | Seeds | Failures | Cost |
|---|---|---|---|
| `c01e49a` | 100,000 | 26: two real bugs, and 24 from the last two wrong checks above | 6.9 core-hours |
| `43d92f8` | 100,000 | None; 17 million states checked, and the longest convergence took 15.1 s | 7.5 core-hours |
| `5c50a03`, after the speed work | 100,008 | 3, from the first two bugs below | About 8 core-hours |
| `2ef4fd2` | 108,000 | 1, from the third bug below | About 9 core-hours |
| `ad25d0e` | 100,000 | None; 20 million states checked, and the longest convergence took 24.8 s | 8.6 core-hours |

All 17 planted bugs were caught again after the second run, each within 49 seeds.

About 20,000 further seeds ran on eight commits during the speed work, with site changes and corrupted bytes. They found
the last two bugs of the table above, and none in the last 9,700. Two runs each had a convergence of about 24 s, where
the others stayed below 14 s; [a likely cause](known-defects.md#slow-links) is fixed.

The runs after the speed work found three bugs, which the smaller runs had been too small to meet:

| Bug | Seeds | Cause and fix |
|---|---|---|
| `sync` succeeded although a site lacked a file's data | 94941 of `5c50a03` | A deposed leader answered a poll, took its merged vector as proof that its own table held those items, found none, and reported their data as fetched. It now confirms its leadership before a poll extends its logs. A trace shows the cause. The fix also changes the seed's schedule, so its passing proves little; the probe `store.deposed_leader_polled` shows that 0.3% of the seeds reach the new refusal. `a_deposed_leader_does_not_report_missing_file_data_as_complete` fails without the fix. |
| `site retire` never finished | 17457 and 45216 of `5c50a03` | A site asked the peer that had *received* most of a silent origin to relay it. That figure only rises, but a failover loses positions that are only in memory. The peer that had merged the final cut was never asked. The relay is now the peer that has merged most. |
| `site retire` emptied a file that a survivor had overwritten | 80921 of `2ef4fd2` | The survivor had freed the old data, and the recovering site had not merged the overwrite. The recovery now finds data absent, merges all survivors, and only then commits. |

The first guess for the first bug was the draining of a node in that seed, and for the second the sender of the relay.

## Stale reads

Listings through the client library did not catch a leader that skips its leadership check: the router leaves a silent
leader after 100 ms, long before a successor has committed a write. The register workload therefore sends its reads
straight to all three replicas, and one fault pauses a leader, cuts it off from its peers, and resumes it. The planted
bug is now caught after 126 seeds.

The final reads used to pass even if `sync` had missed file data, because a read fetches it from another site. The sites
are now cut off from each other first.

## Not done

Client crashes and the loss of disks on two nodes of a site one after the other are not among the faults. The commits of
a site that is added or lost are not replayed, and a site is retired only after the faults have ended.
