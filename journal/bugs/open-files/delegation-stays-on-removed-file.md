# A delegation stayed on a removed file whose handle continued in a conflict copy

**Found by** a model tester, in three forms.

- After `mv data.conflict-* kept; rm data`, another mount got the exclusive lock that a job held, and the job was fenced.
- If another program had the copy open for writing, the job kept storing to its mapping, and died of `SIGBUS` after that program's save.
- If the copy was removed too and a remote edit revived the file, each write to it failed after 31 s, until the job closed its handle.

**Cause.** An unlink moved the delegation only to a copy that the same call pinned, and by the base of the grant, but a handle follows any detached copy, by
its present base. If the copy had a delegation, nothing told the first holder. A buffer answered no recall for an epoch that it had returned under another inode.

**Fix.** One function selects the copy for both. A commit that leaves its branch updates the base in the delegation. A buffer that has followed its file
has the leader confirm its delegation, and drops its pages if that fails. The unlink of another mount recalls a delegation that has not moved, and waits for it.
Waiting for the holder's refresh instead had no effect. Each recall ends in a return under the recalled inode.
A recall before the unlink was rejected: a return needs the inode lock, which the kernel holds during that call.

**Limit.** If the copy has a delegation, the first holder loses the locks that it has granted itself, and is fenced. If both have unsaved edits, one set becomes a conflict copy (`resolved_conflict_fences_second_writer`, expected to fail).
The unlink of another mount waits for the holder only if the file's home shard coordinates it. Otherwise a store just after it can still lose that race.
No byte is lost. Until the rename, the file and its copy are two files with different edits. Applying one set to the other's version would reorder overlapping writes and blend
two databases. One delegation for both from the copy's first open would avoid that, but the job would have to follow a copy whose file still exists. Neither was built.

**Cost.** One call for a holder that follows its file, and two if its own mount removes a file on which it has another version than the visible one.

**Tests.** `renamed_copy_loses_lock`, `opened_copy_kills_mapped_writer`, `removed_copy_leaks_delegation`,
`a_granted_lock_moves_to_a_copy_that_an_earlier_call_has_pinned` and `a_mapping_takes_turns_with_the_other_writer_of_its_kept_copy`.
