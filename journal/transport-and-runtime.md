# Transport and runtime

## Problem

The production code has to run under a deterministic simulator. It also has to serve 150,000 operations/s on each
replica, on a machine where waking another thread costs about 70 µs per round trip (a figure from earlier research).

## Execution model

| Option | Verdict |
|---|---|
| Sans-IO state machines under a seeded scheduler, as earlier research proposed | Suits Raft. A cross-shard transaction, a merge or a file commit waits at many points, and each wait would become a hand-written state. |
| A multi-threaded executor with a simulation library | Needs locks on all shard state and hops threads within one call. Only code on the library's own socket and file types is simulated. |
| **Single-threaded async with injected `Runtime`, `Network` and `Disk`** | Chosen. The compiler writes the state machines, shard state is `Rc` and `RefCell`, and the simulator's executor is about 230 lines. |

The options were compared by reasoning, not by building them. The choice has two costs. The metadata plane of a node
uses one core, so a larger machine runs several nodes. And determinism is a convention (no other clock, thread or
randomly seeded hash table), which tests enforce by comparing the trace digests of two runs.

The simulator replaces the network at the level of calls, so TLS, framing and reconnection are tested only on real
sockets. A blocking job is atomic in virtual time, so a job that writes and synchronizes could never be torn.
`Process::kill_with_power_loss` therefore runs the pending jobs against a disk that fails after a few operations.

## Encoding

Messages and rows use postcard instead of prost. The domain types derive their encoding, so there is no schema
compiler and no second set of types to convert, and no field tags are stored in each row. The cost is that the encoding
is positional: any change other than a new last enum variant needs a new format version, and the handshake refuses a
peer with another protocol version. There are no rolling upgrades across such a change. The two were not benchmarked.

## Measurements

`cargo run --release -p pandofs-host --example measure_rpc` makes echo calls between two threads over loopback, with
mutual TLS, and checks each reply. The table has the range of three alternating one-second runs on a 32-core VM that was
compiling at the same time (load average 8 to 12), with the system allocator.

| Variant | 128 B, 1 in flight: median | 16 in flight: calls/s | 256 in flight: calls/s | 1 MiB, 8 in flight: MB/s each way |
|---|---|---|---|---|
| Coalesced writes, no socket read buffer (chosen) | 78 to 106 µs | 127,000 to 154,000 | 696,000 to 746,000 | 519 to 1,114 |
| Coalesced writes, 128 KiB read buffer | 90 µs | 128,000 to 152,000 | 623,000 to 765,000 | 758 to 1,021 |
| One write per frame, 128 KiB read buffer | 108 to 121 µs | 81,000 to 91,000 | 95,000 to 99,000 | 622 to 822 |

All three had a TLS send buffer of 128 KiB; the code now keeps the library's default of 64 KiB.

- Coalescing the frames of one event loop turn is worth a factor of 7 at 256 calls in flight.
- A lone round trip is mostly thread wake-ups. With both threads pinned to one core, one run had a median of 24 µs, and
  1,080,000 calls/s at 256 in flight. This is why a node's calls to itself use no socket.
- Wrong guess: a read buffer under rustls would save system calls and so raise throughput. No gain showed above the
  noise, so it was removed.
- Bulk throughput was not tuned.

## A failure

In the first handshake both ends sent their greeting at once. A dialer with the wrong certificate for its role then
saw a valid greeting, sent its requests, and reported "may have been executed" for requests that were never read. The
acceptor now answers last, with the reason for a refusal.
