# Refusing queued calls within 15 s

## Problem

Each call had a timeout of 12 s, and one that started within 100 ms of a timeout had 1 s. The kernel runs lookups of one name,
changes of one directory and saves of one file one after the other, so the Nth waiter took 12 + N seconds. The history checker saw
up to 18.6 s. A call that began late in the outage could also hold a lock for its own 12 s, and failed chunk writes added 3 to 6 s
each. The mount cannot see how long a request has waited in the kernel.

## Options

| Option | Result |
|---|---|
| A circuit breaker that stays open until a probe succeeds | Bounds the queue, but a call made just after the repair fails instead of waiting for the election. No read-only probe detects stalled log disks |
| Fail every call for a fixed time after a timeout | One shard without a quorum would fail the calls of all others |
| Fail only the shard that timed out, and give others 1 s | A queue that touches k silent shards takes k seconds |
| A refusal period with an allowance that halves at each failure | Chosen. All waits of a period add up to at most 2 s, for any number of calls, shards and chunk nodes |

Calls that are already waiting when a period starts get the allowance too. A target that has answered within the last 10 s is
exempt, so an overloaded shard is not cut short. The first value was 1 s, which a starved shard often exceeds. With 10 s, a failed call can
precede its target's silence, so the period then starts later, and an exempt call ends once its target is silent. A target that the client
has not used for 10 s still gets only the allowance: nothing tells it from one without a quorum in that time. A call that runs out of its allowance never starts a period: otherwise a busy
mount could keep a shard with slow disks failing for ever.

The price is that a call which starts late in an outage fails with the first one, where it might have outlasted the outage.

## Requests in progress

A node spawned a task for each request. Waiting for a permit would deadlock: a mutation waits for a client's lease poll, and a
listing for requests between nodes. Stopping the reads of a connection would too, since one connection carries all services. So
a request over the limit is refused without effect, and clients, nodes and long polls are counted apart.
