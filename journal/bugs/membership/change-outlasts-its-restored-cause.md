# A change left its site although a restore had lost its cause

**Found by** a model tester, with `restored_shard_loses_last_second`.

**Symptom.** A job saved a result on one shard, and a marker on another. All replicas of the first were restored. The site stayed accepted, and the other site got
the marker without the result.

**Cause.** No poll had spread the result's commit, so only the client knew of it.

**Fix.** Each reply has a receipt for the shard's greatest commit timestamp. The client passes its new receipts on with its next mutation, whose shard logs them
first. After the issuer's term has ended, that shard moves its watermark only when the issuer has confirmed the commit (`shard/receipts.rs`). That also holds if the
client makes its change after the restore.

**Rejected.** Adding the client's timestamps to the vector of the polls: a wrong value would get the site refused for good. A receipt has a keyed hash
of its issuer instead. Keeping one receipt for each shard: one from after the restore would replace the evidence.

**Idle clients.** A client that made no further change kept its receipt to itself (`restored_shard_loses_write_of_idle_mount`). It now sends it to the topology shard after
a second without a mutation, and repeats that until a leader answers. That costs one call and one log command for each pause. The loss is then noticed, although another mount's change can have left by then.
A first version also did that in a cluster of one site, which then became read-only after any restore under a running mount (`restore_redirects_open_handle`).

**Remains.** If the client ends first, no other disk has a trace of the commit (`restored_shard_loses_write_of_ended_mount`,
expected to fail). Only a commit that waits for a second shard would leave one, and it would fail whenever its shard runs alone, against P1. In the case, every disk and process
is in the same state as if the write had never been made, so no later check can tell the two apart. A mount that passed its receipts on before it exits would reach no leader there, and a killed one cannot wait. By reading the code, a reply
has no receipt for rows that its leader has read from another shard.

**Cost.** About 30 bytes in each reply, and one more command in the log for a mutation whose client has seen a new commit of another shard. A site without
peers has neither. In six alternating runs of `bench metadata` with debug builds on four cores of a busy machine, a site completed 7,300 to 9,800 calls a second
(mean 8,350), and 6,700 to 10,500 without the fix (mean 8,640). A mount that outlasts a restore of the whole site, and has seen a write that it lost, can get the site refused.

**Test.** The case, and `server/tests/restored_shard.rs`, in which both the lost commit and the altered receipt fail with the comparison of the hash inverted.
