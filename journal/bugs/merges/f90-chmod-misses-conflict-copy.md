# F90: `chmod 600` missed a conflict copy

**Found by** two model testers. The copy stayed readable after `mv` of its file, or if another site touched it at the same time.

**Cause.** Both calls pin the copy, which makes it a record of its own, and an operation changed only one record.

**Fix.** A file lists its detached copies. A change of its access applies to each of them, except those that its site had seen changed by a
call. A site that merges the detachment after the change passes the file's register on then, so the order does not matter.
Pinning the copies at each `chmod` would have removed them from the list of conflicts.

**Cost.** A file's record keeps one inode for each copy that was ever detached, and a `chmod` reads those records. Copies that an earlier
release has pinned stay independent.

**Two later faults of this fix**, found by model testers:

- A call on the copy overrode every change of the file, so a racing `chmod -R` undid a `chown`. New calls on files have a kind of their own,
  which supersedes only the inherited assignments that it has observed.
- The `chmod` rewrote all pinned copies in one transaction, and failed beyond 48 MiB. It now changes 32, and further transactions change
  the others before the reply.

**Tests.** `copy_chmod_undoes_racing_chown`, `many_copies_block_chmod`, `chmod_reaches_more_pinned_copies_than_one_transaction_changes`,
`copy_ignores_chmod_after_rename`, `chmod_misses_conflict_copy` and `copy_gets_each_chmod_of_its_file_that_does_not_follow_a_call_on_it`.
