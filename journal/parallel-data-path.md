# File data on several threads and disks

## Problem

A node stored about 750 MB/s even on tmpfs, where the firm needs 1,900 and the target is 2,500. One stream of 64 KiB calls through a mount wrote 150 MB/s.

## The limit

| Step | One thread, on a busy machine | Source |
|---|---|---|
| Writes to one tmpfs file | 770 to 1,320 MB/s. Four threads on that file: 850. Two threads on two files: 2,730 | `pwrite` of 4 MiB with `O_DIRECT` |
| BLAKE3 | About 2.6 GB/s | Its share of a writer's profile |
| TLS, socket calls and their copies | About 1.1 GB/s for a receiver or a sender, of which AES-GCM is a seventh | CPU time of the I/O threads |

So 2,500 MB/s need about 2 cores for tmpfs, 1 for hashing and 2.5 for the network on each node, and the clients need 8 more for three copies. That is
25 of the 32 cores of a machine that runs a whole site. **The first guess was wrong:** the event loop was blamed, but a node appended to one file, and a
file system runs one write of a file at a time. That alone allows about 1 GB/s.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where TLS runs | Calls of 128 KiB or more get a connection of their own, which both ends move to an I/O thread | All data connections: four more wake-ups for each small chunk. Several data loops: the index and repair would have to be divided |
| Parallel writes | Four lanes for each disk, each with its own segment, under one pacer and one index | Striping a segment over files: a failed disk would cost every chunk. A segment for each write: millions of files |
| The rate of background work | A pause of four times a step's excess over the fastest recent step | Full speed only when idle: a node at the firm never is |

## Results

`scripts/bench-data` on an idle 32-core machine, one site of three nodes, three alternating runs, all verified. Rates are in MB/s. The later build is `c1f55361`. It also has
the short upload queue, compression, and a mount that reads its requests on the event loop. **No change was timed by itself.**

| Measure | 0.3.0 | Now | Target |
|---|---|---|---|
| tmpfs alone, for each node | 988, 5,910, 5,806 | 3,519, 4,951, 5,645 | |
| Stored by each node, tmpfs | 759, 650, 747 | 1,541, 1,669, 1,827 | 2,500 |
| Read by the site, tmpfs | 3,071, 2,241, 3,085 | 2,875, 4,309, 5,412 | |
| The disk alone, for each node | 837, 676, 714 | 758, 803, 783 | |
| Stored by each node, disk | 656, 723, 752 | 768, 844, 815 | 80% of the disk |
| p99 of creates beside the writes, tmpfs, ms | 2,077, 2,456, 2,109 | 183, 229, 234 | 20 |
| The same on the disk | 2,067, 1,831, 1,769 | 615, 450, 465 | 20 |
| One stream on tmpfs, random bytes: write | 148, 142, 146 | 372, 384, 427 | 700 |
| Its cold read | 448, 531, 412 | 937, 1,040, 1,093 | 1,500 |
| One stream of text: write | 170, 137, 152 | 241, 278, 276 | |
| Its cold read | 428, 399, 436 | 813, 855, 857 | |

Only the disk's target is met. The sample that compression takes of random bytes had less than 0.25% of a profile of such a stream; that cost was not timed.

## What failed

- Verifying on other threads reordered the writes. Three nearly full nodes then each accepted another chunk of one version, none had a quorum, and `site retire` never ended.
  Verified writes are now queued in the order of their arrival. Different orders of arrival can still cause that state.
- Segment numbers first encoded the disk. They collided when a disk was absent, because the others were renumbered. They now start from the wall clock.
- Two tests of the WAN had passed by their seeds. A reply that the relay cut off was rounded up to a block, and so doubled: rounding down took the queue from 465 to 101 ms.
  Combining a node's reports took a batch of small files from 45 to 52 calls to 36 to 47, over 16 seeds.

## What stands in the way

None of these runs was profiled on the idle machine, so the causes below are from the code and from profiles of a busy one.

- A stream makes one synchronous FUSE request for each call: 160 µs, where 700 MB/s allow 93.
- Text is written a third slower than random bytes. The cause is not established. A node decompresses each chunk to verify it.
- The write phase lasts under 4 s, and the first create of each client still waits for the long upload queue. That can explain the p99, but was not shown.
- The rate of repair and a hung disk among several were not measured on real disks. In the simulator, a wiped node of an idle site receives 256 MiB within a second.

## A read that failed with `Unavailable`

`temporary_files_that_outrun_the_link_delay_no_live_file_and_leave_the_lag_bounded` failed so on 1 of 40 other seeds. It is no loss: the file was still in the lag
when the test cut the link, and was intact after the heal. A trace of a passing run shows the probable cause. Temporary files whose fetch has started keep the
priority of live ones for up to 7 s, and a live file queues behind them. That is not fixed.
