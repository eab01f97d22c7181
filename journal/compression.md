# Compression of file data

## Problem

Nothing was compressed, although waveforms and netlists shrink several times. A chunk had to keep its id, and a short read had to stay verifiable without the rest of the chunk.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The unit | Frames of 64 KiB, behind a table of their ends | The whole chunk: a read of 4 KiB would decompress 1 MiB. On the waveform below, `zstd -1` gives 4.8 times for the whole file, and 4.4 times in frames |
| Incompressible data | A sample of 4 KiB decides | Trying each chunk in full |
| Who decompresses for a reader | The node, which must verify the plain bytes anyway | The client: it saves LAN bandwidth, but needs a second form of replies |
| The WAN | The requester names plain ranges, and predicts their size on the wire from its last pieces. The relay cuts off a reply that exceeds that by a quarter | Credit in plain bytes: the window would be several times too large when incompressible data follows. Asking for the compressed length first: a round trip for each chunk |

## Results

A waveform of 32.2 MB from Icarus Verilog, of a small design that pseudo-random numbers drive, was copied to one of two sites with a link of 50 Mbit/s, and compared at the other. The runs
alternated, on a busy machine, and the new build was a debug build.

| Build | `cp` and `sync`, s | Bytes on a node |
|---|---|---|
| 0.3.0 | 6.75, 6.48, 7.10 | 32,232,375 |
| With compression | 3.03, 4.31, 3.03 | 7,442,432 |

So this file takes 23% of the disk and about half of the time, where the target is a fifth of both. Its compressed bytes need 1.2 s of the link; the rest was not broken down.
In simulated clusters, 60 and 400 MiB of text cross links of 5 and 50 Mbit/s in a fifth of the time, plus at most 3 s.

## What failed

- With a margin of a half above the prediction, random data after text queued for 488 ms on a simulated link, where the limit is 450 ms. With a quarter it is 435 ms.
- Verifying each large write off the event loop failed two tests of slow and hung disks, because the simulator delays all blocking jobs of such a node.
  Only compressed chunks are verified there now.
- Three generators of test content were compressible, so the tests that count bytes lost their meaning, and one failed. They now give random bytes.

## Open points

- A chunk is compressed more than once: by its writer, by the relay for each other site, by the receiver, and by a repair. Passing the stored frames on would need
  ranges of whole frames, and a compressed reply to reads.
- The cost for incompressible data was not measured. The target is 5%.
- The simulator's random runs write little compressible data. The tests of `chunks` cover power loss, corruption and full disks.
- A full disk repairs a compressed record in place only if the same zstd produces the same length again.
