# Flow control between sites

## Problem

A saturated link is the normal state, and in it replication collapsed: 20 MiB over 5 Mbit/s never arrived, and reads failed
with `EIO` although the origin answered. Each node had a window of at least 2 MiB and requested whole chunks of 1 MiB. So
3 nodes kept 10 s of a 5 Mbit/s link in flight, and 40 nodes 13 s of a 50 Mbit/s link. Calls timed out at 10 s, their late
replies were discarded, and the chunks were requested again.

## Decisions

These alternatives were rejected by reasoning.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who limits the link | One scheduler per origin at the receiving site | A controller per node: 40 windows of one 16 KiB block are already 1 s at 5 Mbit/s, and nodes cannot give way to each other's readers. |
| Its protocol | Credit as running totals, which each report restates | A call per piece needs leases, cancellation and a change of priority as further messages. |
| Connections | Each node reads through one relay | Directly from the holders: 6,400 connections between two sites of 40, whose handshakes are 40 s of a 5 Mbit/s link, and which are always in slow start. The relay costs one more hop inside the origin. |
| Verification | The whole chunk at the end | A proof per piece is 2 KiB for 16 KiB. |
| Timeouts | None on a piece; pings on a separate connection, and the transport's 3.5 s without a byte | Any estimate of a piece's time is wrong when loss begins. |
| Small chunks | Batched per coordinator | Per batch on any node, as before: a third of the calls, but a reader's request does not find the queued chunk, so it crosses twice. |

## The controller, in the order in which it was tried

The test was simulated: 20 Mbit/s and 250 ms, 120 MiB one way (50.3 s), and from second 13 also 80 MiB the other way (33.6 s).
The first variant, like the last, filled one direction alone. The difficulty is that requests wait in the queue of the opposite data.

| Variant | Times, s | Longest queue |
|---|---|---|
| 1. Window = rate by Little's law × (base latency + request delay + 0.1 s) | 57.7 | latency grew to 2.3 s |
| 2. The same, with pacing at 1.0 to 1.25 times the rate | 58.1 to 60.0; 42.5 to 44.6 | 1.15 s |
| 3. Without the request delay in the window; a probe while the own queue is empty | 57.7 to 63.8; 37.0 to 47.8 | 0.54 s |
| 4. The same, with the best rate of eight rounds | 54.6 to 61.2; 37.2 to 41.8 | 0.53 s |
| 5. Pacing at the measured arrival rate, with the window only as a bound | 57.9; 41.5 | 0.81 s |
| 6. The same, and the sender holds each reply until a time that the request names | 52.1; 35.7 | 0.18 s |

With windows, a growing opposite queue starves the link of requests, and a shrinking one releases them in a bunch. That bunch
builds this queue, which does the same to the other side. I expected pacing to end that (5). It does not: requests leave a
queue at their pace times its service rate over its arrival rate, so the coupling has a gain of one. Only a buffer at the
sender breaks it. Little's law also overstated the rate by up to 40%, because the relays reorder a bunch.

## What only real sockets showed

The simulator has no TCP and no connections. These came from 3 + 3 virtual machines at 500 Mbit/s, and from 80 processes
on the emulator.

- **Bursts after retransmissions** were measured as 1,070 Mbit/s, and 100 MB were then in flight. The last slow pieces of a
  file halved the capacity in each round, down to 8 Mbit/s. The rate is now also averaged over a multiple of the delay, and
  a round without waiting requests costs 5%. Connections with old calls get fewer. These were changed together: at 1% loss
  the samples went from 15 to 451 Mbit/s to 297 to 504.
- **Files of 16,000 bytes were requested at twice the pace.** A piece was rounded up to the next block, and the excess was not
  charged. The queue stood at 1 s. The test's files of 20,000 bytes had hidden it.
- **A partition of 14 s could last for minutes.** With 40 nodes per site, about 1,400 handshakes were in flight when the link
  returned. At 5 Mbit/s they timed out in its queue and were repeated. That stalled 3 of 6 runs for 2.5 to over 7 minutes. After
  a timeout, an event loop now makes three attempts per site at a time, and one more for each open connection. Then 0 of 3 did.
- **The emulator had hidden the queue.** Its buffer was 10 ms, beyond which connections took turns, so metadata passed any
  backlog. It now has one buffer of 500 ms.

## Not built

- Every site pulls from the origin. If a site's uplink is shared by its links, forwarding would save up to three quarters of it.
- Rates above 2 Gbit/s, and links that share a bottleneck, were tested only on the controller, with a model of the link.
- New TCP connections look like a queue, which ends the startup early. A first transfer then needs 10 to 25 s for its rate.
- The scrub's repair from another site, and the collector's read of a page that has not arrived, bypass the scheduler.
- The backlog counts a file in full until all of it has arrived.
