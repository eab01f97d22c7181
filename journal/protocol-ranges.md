# Running adjacent protocol versions together

Each new protocol version stopped a site: all mounts were unmounted, and all nodes stopped. What the next release needs from this one cannot be added later, so the question was how little that is.

| Part | Where it has to be |
|---|---|
| A greeting that names a range, and is accepted if the ranges overlap | **In version 4.** It is built. |
| Messages of both versions on one node | In version 5, which knows both. The codec is positional, but appending an enum variant is compatible. |
| Holding back new log entries and operations until no old node is left | In version 5. The greetings tell it the range of each node. |
| Refusing old processes afterwards | In version 5, by announcing only itself. Version 4 then names both ranges in its log. |

A self-describing codec, with which old nodes skip unknown fields, was rejected without a trial: it costs every message bytes, and an old replica must not skip a log entry anyway.

The feature `next-protocol` builds a binary that announces 4 to 5. It has no message of its own, so `adjacent_protocols_run_together` tests the greeting and the rolling restart, and not yet a real difference.

## Version 5: the gate

Version 5 is the first that runs beside its predecessor. The feature `next-protocol` is gone, because the cases now run the real 0.4.0.

| Question | Options | Choice |
|---|---|---|
| How does a node learn the version of another? | The greeting tells it only of nodes that it happens to dial, and the transport does not pass it up. A new service makes 0.4.0 close the connection, with all its calls. A malformed request of an old service is only rejected. | An empty request on `SiteMap`, which every role may call |
| Who asks? | Every node: 40,000 connections at 200 nodes. The replicas of each topology shard: 3,000. | The replicas. The others learn it from map polls and greetings |
| Where is the result stored? | A row of the topology shard would itself be a new log entry, and the data plane and clients read no rows. | An empty file in each data directory |
| What does a new cluster do? | With the survey alone, the gate is closed for the first second, and for good if one site never starts. An empty data directory proves nothing, since it can be a replaced disk. A key in the cluster file is one that users would have to add. | The first authority's certificate names the version. Every process already has it |
| Do dead nodes count? | Skipping them is safe only if they never return on an open connection. | They count, until they are removed |

The plan above was to refuse old processes by announcing only version 5. That would also refuse old mounts, which the runbook lets stay. So an acceptor narrows its range only for nodes, and for dialers that speak version 5.
