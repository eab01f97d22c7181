# Speed of the file data path

Figures marked *quiet* come from an otherwise idle 32-core virtual machine with one virtual disk, three runs each. Those
marked *busy* are single runs on such a machine at a load average of 50 to 120, and only their CPU times mean much.

## Rooflines

| Limit | Measured | Consequence |
|---|---|---|
| `fio --rw=write --bs=4m --size=1g --direct=1 --numjobs=3 --fdatasync=1 --fallocate=none` (quiet) | 1,518 to 1,860 MB/s | One site of three replicas: 480 to 590 MiB/s. Fifteen nodes without pacing reached 2,300 to 2,390 MB/s, so that is the better estimate of the disk |
| Three writers, buffered against direct (busy) | 517 MB/s at 86% system time each, against 1,165 MB/s at 6% | Filling the page cache costs far more than the copy: new pages are zeroed, and faulted in by the host |
| 15 writers of 32 KiB appends with `fdatasync` (busy) | 5,600 a second | Small chunks must share a flush |
| `eda` | 2.4 KiB written per call | 6,000 calls/s on five sites is 1.1 GB/s over 15 replicas; 100,000 on one site is 0.7 GB/s, and 26,000 chunks a second on each node |

## Small chunks

At 1,500 `eda` calls/s on five sites, the data planes and their disk threads used 125 s of CPU. The profile was flat: tasks,
timers, allocations and index rows. Shipping one chunk to one site took about ten requests.

- Receivers collect small files for 20 ms. A batch takes one round each of probes, reads and writes, and whatever that
  leaves goes through the old path, chunk by chunk.
- A group commit has one completion signal instead of a task per chunk, and updates the segment's row once.
- Rows for unconfirmed replicas are written only after a probe has failed. One position replaces the rest.
- Only the replica that serves reads writes through the page cache, and it reads with `RWF_NOWAIT` on the event loop.
- A partial write no longer probes the chunks that it keeps, if the same site committed its base.

These five were measured together only (busy): the data planes fell from 76 to 36 s, the disk threads from 49 to 21 s, and
the server CPU per call from 1,327 to 599 µs.

Raising the inline limit to 16 KiB was rejected without a measurement: those bytes would pass through the log, the inbox and
the tables of each replica, when one copy already takes half of the disk. A wrong first version grouped probes by their
three replicas, which at a large site means three requests per chunk. A test that counts calls caught it.

## Large chunks and the metadata log

Large chunks are written with `O_DIRECT`. The two unaligned ends of each write go through the page cache, so the segment
format has no padding. That fills the disk, and the log then waits behind up to 15 writes of 16 MiB. So a node shrinks
and spaces its writes when they get slow. `bench data --duration 6 --max-mib 100` on five sites (quiet):

| Pacing | MB/s over all replicas | Metadata p99, ms |
|---|---|---|
| None | 2,302 to 2,394 | 251 to 308 |
| Target 3 ms, pause of 4 times the excess | 1,432 to 1,724 | 38 to 48 |
| Target 6 ms, pause of 2 times the excess (chosen) | 1,810 to 1,916 | 38 to 42 |

Pacing harder did not lower the latency, so the remaining 40 ms have another cause, which was not found. These runs had no
warm-up, and their baselines of 51 to 119 ms showed only the first connections. With a warm-up, the p99 was 37 ms against a
baseline of 11 ms (busy), so it is not within twice the baseline.

The price: on a disk that other programs saturate, a node yields to them. One sequential write fell from 246 to 149 MiB/s
(busy, 3 ms target). A pause in proportion to the target, without a fixed limit, made a very slow disk look hung.

## Overloaded nodes received each chunk three times

The first `bench data` on five sites of five two-core machines wrote 37 MB/s per site, where plain TCP carried 200 MB/s
into each node. Byte counters showed the cause: the two or three slowest nodes of each site received 2 to 3.3 times what
they stored. Single runs, each with the changes above it:

| Change | Written per site, MB/s | Over all replicas, MB/s | Received / stored, worst node |
|---|---|---|---|
| None (other machines for the rates) | 37, 38 | 1,529, 1,580 | 3.4 |
| A node pulls a missed chunk once, where both holders pushed it; at most two hedged reads | 33 | 1,409 | 3.4 |
| A window per node that shrinks when a write is slow or refused | 111 | 2,567 | 1.25 |
| The pacer's target includes the scheduling delay | 128 | 2,873 | 1.13 |
| `nice 10` for the data plane's event loop (not kept) | 144 | 2,767 | |

- **Repair was the wrong first guess.** It did send some chunks twice, but counters then showed that repairs
  were under a fifth of the excess. The rest was writes: a node with a full disk queue discarded the payload, and each writer
  resent up to 48 MiB every 100 ms.
- **The queue was full because of the pacer.** On a machine without spare CPU a write took 11 ms, so the pacer kept it at 1 to
  2 MiB and paused. It now times an empty job beside each write. The first version waited for that job, which made a slow disk
  look hung; an existing test caught it.
- **A reader that saturated its own link hedged every read**, since each took over 300 ms. A first limit released its permit
  when the original read returned, so the next oldest read took it at once. It is now held until the second reply.
- **Thread priority did not help metadata**: its p99 was 137 ms, against 130 to 159 ms without, and a baseline of 15 ms. The
  metadata packets probably wait behind chunks in the network path, which no priority inside the process changes.

Metadata p99 beside large writes is still not within twice its baseline, and the disk is only part of the cause (busy):

| p99 beside the writes / alone, ms | Disk | tmpfs |
|---|---|---|
| Five sites | 49 / 4.1 | 14 / 2.6 |
| One site | 15 / 3.8 | 22 / 3.4 |

So no pacing of the disk can reach the limit. The benchmark's creates share their thread with streams that generate, hash and
encrypt data, which is the next suspect: time them from a separate process first.

## Sequential access through a mount

1 GiB in calls of 1 MiB, on one site of three nodes, read through a second mount (quiet):

| Variant | Write, MiB/s | Read, MiB/s |
|---|---|---|
| No pacing, read-ahead of 128 KiB, writes through the kernel's page cache | 437 to 583 | 375 to 594 |
| Read-ahead of 2 MiB, and write-only handles bypass the page cache | 492 to 516 | 746 to 776 |
| The same, paced with a 3 ms target | 427 to 548 | 502 to 772 |

The read-ahead stayed. Bypassing the page cache gained nothing, because the disk limits the write, and was removed.
Sending a sealed chunk without a copy, and a prefetch window of 16 MiB, are in all three variants and were not measured.
Side by side (busy), the code before this work wrote 370 and read 724 MiB/s, and the final code 350 and 740. So no gain
over it is shown for one stream. Its reads came from the nodes' page cache, and those of the final code from the disk.

## Four defects

- **An absent page stopped collection.** Its children may stay unmarked if no node of the site holds the page, because the
  site then does not count as holding that version. But a fetch in an older epoch could trust a mark of completeness
  whose chunks the round frees. So all nodes first store the epoch, and a fetch uses its node's epoch if that is higher.
- **Data that exists nowhere stalled `sync`.** Checking each commit would cost a round trip per write, and would not cover
  destroyed disks. Receivers now give up once all nodes deny the data and a merge of everything written until then has not
  replaced it. Giving up at once was wrong: it released the last complete version, which `site retire` restores. Hence
  the 10 minutes.
- **`data_bytes` counted each commit in full.** Counting only added bytes is no upper bound: a receiver that has
  overwritten the file concurrently needs the inherited bytes too. So a version removes its predecessor from the count.
- **Shipping waited 4 to 6 s for a silent node.** It now asks others after 800 ms. With 200 ms, the pings alone broke the
  bound on calls per version.
