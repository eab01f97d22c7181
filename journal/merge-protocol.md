# Replication and the site-wide merge

## Problem

Each site applies the writes of all five: 150,000 operations a second at the target load, and a backlog of tens of
millions after a partition. No reader may see half of a remote transaction or an effect before its cause. Names, link
counts and cycles depend on rows of several shards, so a remote operation cannot be applied by one shard alone.

## What earlier systems show

These facts are carried over from the research before this project, and were not measured again.

- Cure streams each shard to its remote twin and exposes the minimum vector over the shards. It has no forwarding, so
  a site that reached only some peers before it died stalls the others. UniStore adds forwarding.
- Wren summarises all remote sites in one timestamp. One site cut off for 12 hours would freeze the other three.
- Eiger lists dependencies per write, which multiplies messages.
- AntidoteDB, an implementation of Cure, has open reports of updates lost after partitions and of a log that is never
  pruned.
- SeaweedFS drained a two-site backlog at 2,371 files/s on this class of machine, and diverged on crossing moves.

## Decisions

**One vector per merge.** A site's writes depend on whatever it had merged. So the only causal metadata is the record
of each merge, in the topology stream, and a cut is closed if it covers the vectors of the records inside it.

**A merge is a transaction in steps.** The store runs steps and carries opaque messages between shards; the namespace
defines the four steps. A merge takes the same locks and uses the same parallel commit and recovery as a local call.
Directory splits reuse the mechanism, which also keeps them from overlapping with a merge that routes by the old layout.

**Messages between shards pass through the topology leader.** Direct messages would be quadratic in the shard count.
The price is that one node forwards all entry changes: about 12 MB/s at the target load by estimate, and eight times
that during catch-up. This is the first place to look when a large site stops scaling.

**Watermarks move on demand.** A watermark that follows the clock needs a logged ceiling every fraction of a second, for
ever. Here it follows the greatest timestamp that any shard of the site has published, so an idle site writes nothing.

**A cut without operations publishes no record.** Otherwise each record would cause a merge at the other sites, whose
records would cause one here.

**The receiver pulls file data.** A queue of chunks to push would have to survive the loss of the node that holds it,
and would not cover the chunks that a version inherits. The inbox is already replicated, so it serves as the queue: a
cursor fetches the attachment of each item. The same cursor gives the data lag and the 300 ms delay of a cut. The price
is one more round trip before a new chunk is local.

**Outbox and inbox have one format.** Relaying is then the ordinary sender, run on another origin's log.

## Faults found later

- **Lag was understated.** The age of a pending write was the clock minus its timestamp, but timestamps run up to 0.5 s
  ahead of the wall clock after a leader hands over. The history checker saw 38 such reads. Each interval of the outbox
  now records the largest lead.
- **A paused leader delayed writes by just over 2 s**: two attempt timeouts of 1 s in a row. A caller now asks the other
  replicas after 100 ms without a reply, and moves on when one of them leads. The longest write during 26 pauses was
  then 1.2 s.
- **The position of complete data could fall back** after a restart, because it was reported from memory. Only the
  stored value is reported now. This was found by a test of site imports that wiped all chunks; it has no test of its own.
- **One lost message stopped a site's merges for 48 s.** Two of 100,000 seeds (54067 and 99208 at e6fe5bd) did not converge
  within 30 s; the next slowest took 18 s. File data was the first suspect, but the site's merged vector stood still, and
  moved again by itself. The timeout of a step doubles with each failed job, so that a step of any length can finish. Five
  failures in a row had raised it to 48 s: on a lossy LAN in one seed, and within 0.3 s around a broken link in the other.
  Then a message of the next step was lost just before the repair. The shard kept its leader, so the router saw no reason to end
  the call. The topology leader now asks a shard that has not answered for 1 s whether the step is running, and aborts the
  job 1 s after it says no. With the check limited to the 48 s step, which keeps the schedule until then, the seeds converge in 5.7 and 10.4 s.
  Two options were rejected without a trial. A lower maximum would starve a step that takes longer. Doubling only after a real timeout
  would leave the fault for a site that loses messages for long enough.
