# A listing omitted the files of a directory that a merge had just united

**Found by** the simulator: seed 46006 at commit 8122cf9b.

**Symptom.** A client had looked up a remote file in a united directory. After a change of leader, a listing at the same site had
only the entries of the local member. That lasted until the new leader had recovered the merge.

**Cause.** A leader applies a prepared transaction when it learns the outcome, and logs the outcome up to 20 ms later. If it fails in
between, its successor inherits the transaction as prepared, and reads must wait for it. After 50 ms, a snapshot stops waiting for
transactions that write nothing in its range. A listing takes snapshots of the partitions of the members, but reads the list of
members from the `Union` row, which is in none of those ranges. A merge that adds a member need not write the partition of an
existing one. So the listing skipped the merge, and used the previous members. By the code, the same gap existed without a change of leader, if
another shard had applied the merge and the outcome was over 50 ms late at the home shard.

**Fix.** After its snapshots, a listing waits for the prepared transactions that hold the directory's header lock exclusively, and
only then checks that the members are unchanged. Each change of a `Union` row holds that lock, and lookups already waited for it.

The other readers of `Union` rows were checked: point reads read the header in the same run, and a list of conflicts first waits
for all acknowledged transactions.

**Cost.** One lookup in the lock table per listing, and no message. A listing now waits, as a lookup does, while a merge that changes
its union is unresolved.

**Test.** `listing_waits_for_a_prepared_merge_that_unites_its_directory` returns an empty listing without the fix. With the fix applied
to 8122cf9b, seed 46006 passes, and the same listing has all five files. The first versions of the test passed without the fix:
recovery takes about 1 ms unless one of its calls times out, so the test isolates the topology leader. It has no case on real processes.
