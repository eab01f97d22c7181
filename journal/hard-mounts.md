# Hard mounts

An outage of 6 to 12 s killed jobs, although the site served again a second after it ended. Only the client's timeouts failed the calls.

## Where to wait

| Option | Result |
|---|---|
| Repeat a failed request in the FUSE adapter | Not built. A second request has a new request id, so a `mkdir` with an unknown outcome could fail with `EEXIST`. A failed commit can also fence handles. |
| One call timeout for each client, from which all its waits for a quorum derive | Chosen. It is in the `OutageDetector`, which namespace calls and chunk writes already shared. `hard` is a timeout of a year. |

Chunk writes had their own limits of 3 and 6 s. They are now repeated until the call timeout, which also fixes `short_pause_fails_streaming_write`.
The first attempt keeps no deadline, because it must wait for slow disks that make progress. A read extends its limit only while its own
site lacks a quorum of the chunk's nodes, so a partition between sites does not block a hard mount for ever.

## Taking effect once

The nodes kept each reply for 15 minutes. A separate retention for hard clients would need a flag in each request and a second bound in each
shard. There is only one row for each slot of a client, not for each call, so all rows are now kept for 7 days.

## Killed processes

A killed process waited for the outcome of a call that had been sent, so that no effect follows its exit. On a hard mount that is for ever. So it
waits 2 s, and the mount then stops repeating the call. A process that is already exiting sends no interrupt from its last `close`, so the
mount looks for `PF_SIGNALED` in `/proc`.

## Reads that wait for a site which is known to be gone

Each such read took 31 s, as the kernel repeats a failed read-ahead. A client's own memory of failed searches was rejected, because one lost chunk would shorten all other waits.
After 5 s, the client now asks the chunk's coordinator, which knows which replicas its search could not ask. If all of those are at sites that the topology leader has retired, or has
not heard for 15 s even through a third, the read ends, and so does its repetition after one more search. Failing at once was rejected: a connection takes up to 4 s to notice that a link has returned.

## A write that waits for a dead mount

One failed after 31 s although its site had a quorum again. Each new leader restarts the dead holder's lease, and the waiter counted all of that as a queue that does not advance. A new term now
counts as progress. Carrying the holder's silence over to the next leader was rejected, because a leader that the waiter never reached can have renewed the lease. The wait also counts toward the
call timeout, down to a third of that, so an outage during it ends the call at 12 s. A write that loses its quorum at the end of a lease of 15 s can still take 19 s.

## Not done

The end of a mount process still fails every job of its host. Keeping the FUSE descriptor in a supervisor is the small part. A successor also needs the kernel's node ids, handles, locks
and page state, which now live in the memory of `fuse`, `vfs` and `client`, and an answer to each request that the dead process had read.
