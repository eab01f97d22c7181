# A reader saw a remote file, but not the directory's extended attribute that preceded it

**Found by** a model tester, who paused a node during a merge.

**Cause.** A merge changed a directory's extended attributes under the shared header lock. A read of them waits only for prepared
transactions that hold it exclusively, and so overtook a merge that was already visible on another shard.

**Fix.** A merge locks the header exclusively for such a change, as a local call does.

**Cost.** Calls in that directory wait for the merge.

**Test.** `directory_xattr_misses_cause`.
