# File data

## Problem

A file version must be a small immutable value, because it is replicated and merged as metadata. Its bytes can be many
terabytes, must be durable on two of three nodes before the version is committed, and must reach four other sites over
links of up to 250 ms. No process may hold memory in proportion to a file's size or to the number of chunks.

## Decisions

The alternatives in this table were rejected by reasoning. None was built or measured.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Shape of a manifest | A B+ tree of extents keyed by offset: a root of at most 32 entries, pages of 256 | A radix tree of fixed 1 MiB blocks is simpler, but a 4 KiB write then reads and rewrites 1 MiB on 15 replicas. |
| Small random writes | Appended to one buffer per file, so they share a chunk | One chunk per write costs an index row and three calls for each 4 KiB. |
| Small random reads | Each record stores the BLAKE3 chaining values of its 16 KiB blocks (0.2% of its size), which hash to the chunk's id | A CRC per block is checked only by the server, and does not tie the bytes to the manifest. |
| Rebase after a stale commit | Keep a log of edits and replay it | A map of dirty ranges alone cannot express appends mixed with truncations. |
| Slow disk or dead node | A waiting call pings its node, and fails after 6 s without any reply (1 s for a local read) | One timeout must be under 15 s for P1, and above the slowest `fsync`. |
| A replica that missed a write | Each holder records which peers have not confirmed a chunk, probes them after 2 s and pushes | Retries by the writer end when the writer does. |
| Torn segment tails | A restarted node starts a new segment, and recovery hashes each record after the checkpoint | Truncation must guess whether a bad record is a torn write or later corruption. |
| Shipping | The receiving site pulls. Each chunk has one coordinator there, which marks complete subtrees | One node that walks the whole tree carries all of a file's bytes, and cannot deduplicate across callers. |
| Bytes in flight on the WAN | At first a window of 2 to 32 MiB per node and origin, which [collapsed](wan-flow-control.md) | A fixed window that fills a fast link makes calls time out on a slow one. |

The price of the first two choices is fragmentation: nothing rewrites a file after random writes, and a chunk stays
whole while any byte of it is referenced.

## Collection

Reference counts were rejected: manifests share subtrees, and every commit would need a transaction with the chunk
servers. A site instead marks from a snapshot and sweeps. The difficulty is a reference that appears after the snapshot,
to a chunk that was garbage in it: a slow writer, a duplicate, or a remote version with inherited chunks.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Late references | Chunks carry the epoch of their last use, a commit states its epoch, and the shard refuses an old one | A grace period fails with a paused client. Checking each commit's chunks at the leader adds calls to every commit. |
| How clients learn the epoch | From the refusal: once per client and round | Polling costs every idle client, and the refusal is needed anyway. |
| Stamps lost in a crash | A node refuses a sweep if it has restarted since the epoch was chosen | A synchronous write for each duplicate. |
| Open files | Leases, which serve availability only | Leases as the safety mechanism need a fence for each client on every shard. |
| The marked set | Sorted 8-byte hash prefixes, in ranges that shrink to fit memory | A Bloom filter is smaller, but a false positive on a page would keep its mark of completeness while its children go. |
| Marks of complete subtrees | Valid for one epoch; a sweep advances those of referenced pages | Deleting them at each sweep needs every node to take part. |
| An unreadable page | The round stops | Treating it as empty frees live chunks when nodes are down. |
| A hung disk | The node refuses writes after 12 s without a completed one | The client cannot tell a long queue from no progress. |

## Failures and wrong guesses

- **The collector first read pages like any client**, which stores a page that has not arrived yet. On full disks that
  fails, so the round that would have made room could never end. It now reads such a page without storing it.
- **Announcing a start made healthy peers suspect.** A peer that started a moment later failed the call, so other nodes
  coordinated its chunks at first, and the incremental shipping test made 139 calls where it allows 120. The
  announcement now bypasses the health checks.
- **A flush reported an error whose cause had ended.** It waited for an upload that had started while two nodes were
  down, and that ran out of retries just after one came back. A flush now repeats uploads that are older than itself.
- **Lagging replicas are common.** Shipping 64 MiB over a simulated 250 ms link took five round trips (1.27 s) where four
  were expected. A fetch that missed at the first origin replica went on to probe all sites, which costs two more round
  trips. Trying the second origin replica first brought it under 1.1 s by itself. Afterwards the limit on
  unacknowledged bytes per node was also raised from 32 to 48 MiB, the size of the upload budget.
- **Reading replicas one after another was not enough.** In a whole-cluster simulation with 0.3% loss and one wiped
  node, 1 seed of 120 failed a read: a lost request to a node that answers pings used 10 s of the 15 s allowed. Reads now
  ask the next replica after 300 ms.
- **Reads waited for the slowest `fsync`**, if the first replica still had the chunk queued. It now answers from memory.
- **The first bound in the incremental shipping test was a guess** (100 calls), and the run made 110. The test now derives
  its bound from the length of the path: 12 calls for each of at most 10 chunks, in a tree of more than 1,300.

Six planted bugs were used to check the tests: no `fsync` of a record, of the directory, or during recovery; a quorum of
one; no hole after a truncation; and one replica counted as shipped. The last one survived, and got its own test. Four more checked the
collector: no stamp on a duplicate, a sweep after a restart, marks that outlive their epoch, and no checkpoint before a
segment is removed. Again the last one survived, and got its own test.

## Measurements

A scratch program drove the chunk layer alone: one process per node, TLS on loopback without added delay, RocksDB, real
`fsync`, and every byte that was read compared. All replicas shared one virtual disk. The machine has 32 cores and was
compiling throughout (load average 50 to 68), so the memory figures are meaningful and the rates are only rough. Run 2
follows the two changes to reads above; the noise is too large to attribute any difference to them.

| Workload | Run 1 | Run 2 |
|---|---|---|
| `dd` of 2 GiB, one stream, with one final `fdatasync` | 188 MB/s | 261 MB/s |
| One site: write 5 GiB in 128 KiB calls (three times that on the disk) | 140 MiB/s | 165 MiB/s |
| Peak memory of that writer, and of the largest node | 108, 128 MiB | 107, 143 MiB |
| 100,000 random 4 KiB writes to that file, with two commits | 2.5 s | 2.9 s |
| Peak memory of the writer after those | 145 MiB | 150 MiB |
| One durable 16 KiB file at a time | 2.2 ms | 1.9 ms |
| Sequential read of the 5 GiB file in 128 KiB calls | 525 MiB/s | 740 MiB/s |
| Sequential read of 256 MiB after the random writes | 78 MiB/s | 109 MiB/s |
| Random 4 KiB read, one at a time | 1.3 ms | 0.44 ms |
| Five sites: ship 1 GiB to four sites at once, summed over the sites | 443 MiB/s | 429 MiB/s |
| Peak memory of the largest node while shipping | 207 MiB | 208 MiB |

## Not built

- A round scans all rows of the site that can hold a manifest, however little has changed.
- The first commit of a handle that keeps chunks of its base probes all of them if the marks of complete subtrees are
  not of the current epoch, as during a round.
- Nothing notices that all three replicas of a referenced chunk are gone, until it is read.
- Recovery stops at the first corrupt record header of a segment's tail, and leaves the rest to its peers.
