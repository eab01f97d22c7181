# Restarts that may have an old disk

## Problem

A node restarted as a voter unless a reachable peer remembered a later log position. So: copy stopped node A, stop B, let A and
C acknowledge a write, stop both, restore A, start A and B. They elected a leader and the write was gone. The simulator missed it
because it repaired the site before each rollback.

A and B cannot tell this from a harmless history, so something must wait. But a restart beside a running peer, with the
third node dead, is ordinary, and must not.

## Options

| Option | Result |
|---|---|
| Every restart is an empty disk | One dead node plus one restart stops the shard |
| Wait until both peers have checked the log position | A peer logs a position only once a tick, and a waiting node's position grows past the remembered one through its other shards. Comparing last entries needs no memory |
| Trust any peer that kept running | A paused or cut-off peer is as stale as a stopped one |
| Trust a peer that hears heartbeats | After a pause it reads old ones from its socket. So only the answer to a fresh request ends a gap |
| Count any failed call as proof that a node is down | A partition fails calls too. Only a refused connection proves it |
| Other nodes of the site as witnesses | They do not see the shard's commits, and a site of three has none |
| A marker for a clean stop, or a counter on the disk | It is restored with the disk |
| Both peers' last entries, or those of a peer that can account for all time up to the restart | Chosen |

## What went wrong on the way

The first version tolerated a gap of 0.8 s after any evidence. A directed test failed at once: B heard only C, asked it every
0.4 s, and A and C committed in between. The tolerance is sound only if B would notice the rollback by A's position. So B is no
witness for a peer that only the third replica hears, each restart raises the position before it asks, and a process that
relies on a witness beside a silent peer first lives for 1.2 s, which is longer than the gap.

An unverified replica does not campaign. Its failed pre-vote used to make the peer with the longer log campaign at once, so
restarts took up to 1.1 s until its request did the same.

One history stays undecidable: B hears neither A nor C, and neither refuses connections. Either both machines are off, or B is
cut off. B then is no witness. If A was seen to exit while both had long lost C, nobody else can be one, so a clean reboot beside a
dead machine does not wait.

`a_power_loss_is_not_mistaken_for_an_old_disk` restarted both survivors within milliseconds of each other, which now has to
wait. It keeps its schedule, and requires each restart to be verified within 1 s.

## Accepting the loss

After a real rollback, the third node has committed entries that differ from the group's, perhaps in the same term. Raft then
diverges silently. The decision therefore jumps to a term whose high bits name the lost rank, and that replica discards itself
when it sees one. This needs no new stored field. Marking the node in the site map needs the topology shard, which may be waiting too.

## Slow disks

An election is two log writes in a row, and the candidate's timeout was 0.7 to 1.1 s: from 550 ms a write, none succeeded.
Exponential backoff would also work, but costs several failed terms and slows the next failover. Instead no timeout runs while a
vote is being written, and the voter tells its candidate so. With writes of up to 60 s, 48 of 48 seeds elect in the first term.

The simulator's 4 s disks then showed that leaders left a stalled disk for an equally slow one, back and forth. Followers
now report their latency.

Two of 100,000 seeds at e6fe5bd looked like shards without a leader. In both, the election had worked.

| Seed | Cause | Fix |
|---|---|---|
| 67762 | The leader died while one follower was receiving a snapshot. The other won after two writes, but could commit only once that follower had a new snapshot, which took 18 s on 4 s disks. The check had waited for three voters, and a replica without a log or a table was reported as one: also to `status`, the scrubber and the balancer | It is reported as catching up until it has all committed entries. The end of the snapshot is too early: this follower needed three in a row. The check asks again just before its fault, and keeps its timeout |
| 60038 | A drain handed over two leaderships, each during a request of `fsck`. The handler returned `NotLeader` inside a successful reply, so the router did not retry, and `fsck` counted it as a wait for a leader, of which it allows two | The router repeats such a request at the next leader |

Seed 45565 at 3ab68b8 was a third, and a fault of the check's precondition. A follower's checkpoint was refused by a full
disk. A node drops appends from then until a checkpoint succeeds, and repeats it only after 1 s. The check freed the space, saw
three voters, and killed the leader 0.5 s later, with that follower still at index 35 of 71. The election succeeded in the first term,
after 3.8 s. But the first commit needed the follower, and on 1.5 s disks it gained only 3 to 10 entries at a time, which fits one read of an
8 KiB segment each: it had index 66 of 72 after 12 s. That is two faulty replicas, and `status` reports the second as `metadata disk full`.

`wait_for_voters` now also waits for the end of that state. It does not wait for equal indexes, so a follower that lags without a
reported cause still fails the check, whose timeouts are unchanged. P1 named only `catching up` as an exception, and now names
the full disk and the lag too. `status` still lists a follower that only lags as up.

## Failover

`server/tests/failover.rs` measures the slowest call after one node fails, in virtual time. Of 90 seeds, one took 1.07 s both
after a kill and after a pause: a dead coordinator's locks expired only after 1 s. They are now released when its shard has another
leader. Over 120 seeds the slowest call takes 0.45 s after a kill and 0.95 s after a pause, of which 0.7 s is the lease. Whether
this was the 2.005 s on real machines is not known.

## During a promotion

A successor that is not admitted answered for its rank without having that rank's entries. So an old disk, a stale peer and the
successor lost a write that the old disk and the predecessor had committed. Now the predecessor is a third peer of the
verification, until the successor is admitted or the replica has stored that it has all earlier generations. The replica does
not help to admit the successor before that. If the predecessor is dead, its loss can be accepted like any other.

The first version deadlocked in 1 of 320 random histories with all nodes running: the predecessor had one uncommitted entry more
than the others, and the successor was empty, so nobody could reach the floor. A replica without a leader therefore copies
the end of the predecessor's log itself.

## Not done

- A predecessor passes on no snapshot. If only it has a write after a real rollback, and has trimmed that from its log, the
  shard waits until its loss is accepted.
- After an accepted loss that follows a real rollback, other shards, site maps and sites can be ahead of the shard.
