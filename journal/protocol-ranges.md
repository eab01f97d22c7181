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
