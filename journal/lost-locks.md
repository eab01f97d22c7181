# Changes by a job whose lock is lost

## Problem

A lock guards other files by convention: `flock list.lock job`, or a database and its journal. A silent mount loses its locks after 15 s,
and its job [then overwrote the next holder's saves](bugs/locks/lost-lock-guards-other-files.md).

## Options

Only the chosen one was built, so the verdicts are arguments.

| Option | Verdict |
|---|---|
| Fail the job's changes once the mount has heard of the loss | After a pause, the queued calls run before the renewal returns. |
| Each change names the job's locks, and its transaction reads their rows | It is exact, but makes most changes under a lock transactions across shards, and nodes of 0.4.0 ignore it. |
| Fail all changes of the mount | One job would fail the other users of its host. |
| **Send a change only within 8 s of a renewal of each lock of its job** | Chosen. It costs no message while the renewals succeed, and needs nothing new from the nodes. |

The lease is checked whenever the call is polled, so no attempt follows a pause or an outage. That leaves 7 s for an attempt that is on its
way. The kernel retransmits the bytes of a closed socket for minutes, so connections within a site have a `TCP_USER_TIMEOUT` of 4 s.

A commit whose attempt may have arrived cannot simply be dropped: the other files of its transaction need the outcome. So it is
repeated with the same request id and without any version, which returns the first reply or has no effect.

Any `stat` evicts a silent holder, and so took the locks that it had granted itself. With the new rule, that failed the whole job in
`failover_fences_mapping_under_flock`, although nobody had asked for the lock. So a holder now stores such locks every 2 s.

## What remains

- Nodes of protocol 5 [refuse a change that arrives late](bugs/locks/late-change-outlives-lock.md). Earlier ones accept it after a stop of 7 s.
- An orphan that has left the session by `setsid`, and whose parent had no descriptor of the lock, is [another job](bugs/locks/new-session-outlives-lost-lock.md).
- The unrelated processes of the session fail too, until the handle is closed.
