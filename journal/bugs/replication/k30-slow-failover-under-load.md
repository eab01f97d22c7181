# A write during a failover can exceed 2 s under load (open)

**Found by** the history checker, on five sites of 40 machines above their highest rate: one write, of several system calls, took 3.5 s while a node
was paused. Their p99 was about 1 s before the fault. Nothing was lost, and no call failed.

**Cause.** An election after a pause takes 0.8 s, and each system call also waits in the queues of a saturated site.

**Tried.** The workload of `server/tests/failover.rs` ran with 8 and with 256 clients, to find a timeout or a retry that grows with the load. These are
the slowest calls of 12 seeds, in virtual seconds:

| Fault of one node | 8 clients | 256 clients |
|---|---|---|
| Killed | 0.51 | 1.18 |
| Paused | 0.91 | 0.93 |
| Its packets to its peers are dropped | 0.89 | 0.93 |
| All packets to it are dropped | 1.86 | 1.99 |

None exceeds 2 s, but the simulator does not model saturated processors, and the machines were not available.

The case `failover_under_load` saturates two processors with two sites, and is expected to fail. Its longest calls, in seconds, with a debug build:

| Processes | No fault | Nodes paused in turn | The same, with a leader lease of 0.2 s in place of 0.6 s |
|---|---|---|---|
| 128 | 0.76 | 1.48, 1.52, 1.57 | |
| 384 | 1.76 | 2.69 | 2.32, 2.35 |

A failover adds about the time of the election to the queueing delay at either load. The shorter lease does not reach 2 s, and would depose the leaders of
loaded nodes, so it was not kept. Only refusing calls would bound the queues.

**What the case measures.** With a release build on a contended machine, all of about 2,600 calls over 1.5 s were the move between directories, also at the
site without a fault. The kernel runs one such move at a time on each mount, so 192 processes queue for 192 commits. A faster election cannot shorten that queue.
[Local calls](../../local-calls.md#failover) has runs without mounts.

The last row of the first table is slow because a leader that hears nobody keeps sending heartbeats for one to two leases. A shorter time would depose leaders of overloaded
followers more often, and was not tried.
