# A crash beside a dead node

## Problem

A restarted replica must rule out that its disk is an old copy before it votes ([restart verification](restart-verification.md)). With the third
replica dead, nobody could rule that out after a crash, so the shard stopped until an administrator acted. Of 10 nodes, one was dead and a second
crashed: 3 of 13 shards had no leader after 458 s, and replication stood still in both directions.

## What cannot be had

Call the replicas A, B and C, and let C be silent. Two things are desirable:

1. A crashes and restarts, and continues with B.
2. B dies, C returns, and A continues with C.

They exclude each other. After 2, A can return from an old disk while C is down and B is back. B cannot tell that from 1, and the two would lose what
A and C have committed. A timer on B would tell them apart, but a suspended machine stops its clocks. Release 0.3.0 chose 2.

If the *process* of C has ended, 2 is impossible anyway, because the next process of C needs the answer of B. So choosing 1 costs nothing then.

## Options

| Option | Result |
|---|---|
| Trust an intact-looking disk, and make restores an explicit step | An undeclared restore loses acknowledged writes. Not built |
| Log the exclusion of C as a Raft entry | It would also survive a restart of A and B together. It needs a stored field, and rules for snapshots and moves. Not built |
| A and B promise each other, in memory, to form no quorum with C | Chosen. It is one more kind of evidence for the existing witness, and stores nothing |
| Exclude after 1 s of silence, whatever its cause | Built. `a_new_leader_reads_a_short_log_in_many_segments_at_once` failed: it pauses C for 5 s, kills B, and expects 2. P1 promises that too |
| Exclude after 1 s if C refuses connections, and after 10 s otherwise | Chosen. All earlier tests pass unchanged |

The two times affect only availability. A rejecting firewall looks like an ended process, and makes C wait for B, but loses nothing.

## What went wrong

At first a replica withdrew its promise when it received a message of its group from C. Two followers exchange packets but no such messages, so
one of them kept its promise for ever, and the next failure of the leader stopped the shard. `a_withdrawn_exclusion_is_no_evidence` found that. The
withdrawal now starts as soon as C is no longer absent.

`two_witnesses_hide_old_disk` then showed an exception to "choosing 1 costs nothing". If C stops by SIGTERM while it hears only A, its next process needs only A. A promise
to B took that away, so such an A makes none.

A promise must also bind the replica against successors of a move, and against requests for evidence. Otherwise a successor could be admitted, or a
next process verified, without the partner, which would then still trust its promise. This came from reasoning, not from a test.

## Not done

- If A and B restart together while C is dead, they still wait for C or for an administrator.
- A disk that is *known* to be old or empty still needs the answers of both peers, although the partner has every commit.
- The three cases with an old disk crash their nodes again instead of stopping them. In `rollback_with_stale_peer`, the stale peer now goes down first.
  The former order, in which the peer dies while the node is down, is situation 2 after a restart, and has to wait.
