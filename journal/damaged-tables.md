# Damaged tables

## Problem

One corrupt block of a table aborted the node at every start, and the runbook's only remedy was an empty data directory:
45 TB of intact chunks copied again for 2 KB of metadata. Nothing read cold blocks, so several replicas could rot unnoticed.
The simulator could not see any of this, because it ran an in-memory engine instead of the LSM tree.

## Options

| Option | Verdict |
|---|---|
| Make every table read fallible | Rejected. Reads are in `apply_entry`, which cannot fail halfway, and in every namespace function. Each caller could only pass the error on. |
| Return "absent" and poison the shard | Rejected. The caller continues on a wrong answer until the poison is noticed: assertions fire, and a reply or a stream batch can leave first. |
| Unwind to the turn, and drop the group in place | Rejected. Release builds abort on panic, and the leader's tasks hold half-updated state. |
| Record the damage, and `execve` the program | **Chosen.** It reuses crash recovery, which is the most tested path. It costs one failover, and needs no supervisor. |
| Fetch the single block from a peer | Impossible: replicas compact independently, so their runs differ. |

The record is an empty marker file, which needs no data block and leaves the manifest's format alone.

## What the replica may still promise

The first draft treated the shard as wiped. A wiped replica needs answers from both peers, so two damaged replicas would have
left the intact third one unable to lead. But only the table is lost: the log still has the term, the vote and the last entry.
The replica therefore starts in the state *catching up*, with its own last entry as the target, and votes for any candidate
that has it (`one_intact_replica_restores_two_that_are_damaged_together`).

Two rules keep the automatic repair from destroying the last copy:

- The damaged runs stay on the disk until a leader starts to send the shard. If a defect made every replica unreadable in the
  same way, nothing would be deleted. A corrupt manifest is the exception: without it the runs have no order, and are deleted.
- The scrub does not give up a replica while another one is missing. A read that hits the block has no such choice.

A damaged Raft log is still repaired by hand, though now without the chunks. Disks that lose synchronized writes in one power
failure would otherwise make all three replicas erase themselves.

## Simulation

The tree now uses the `Disk` interface, and the simulator runs it under torn writes, full disks and corrupted bytes. Compactions
run at the end of each checkpoint instead of on threads. `execve` is modelled by unwinding out of the process's task.
