# A node that was cut off from its peers stalled and failed saves

**Found by** a model tester's history checker: a write with a quorum took 8.9 s under link faults. In another run, an `fsync` waited 18.9 s, until the cut ended.

**Symptom.** The node still reached its clients and another site. In the simulator, `close` of an appended file failed.

**Cause.** A client asked another coordinator only if the first was silent or had given up. This one answered pings, fetched each chunk from the other
site, and then tried for over 6 s to store it on its peers.

**Fix.** After 0.3 s, the caller asks the coordinator whether it hears another replica. If not, it also asks the next one, and prefers others for a minute.
The first call continues, so a wrong answer fails nothing.

**Cost.** A long transfer causes a query after 0.3 s, and then at intervals that double up to 3 s.

**Test.** `appends_avoid_a_chunk_coordinator_that_reaches_only_clients_and_another_site`. The slowest append of 12 seeds took 0.72 s.
