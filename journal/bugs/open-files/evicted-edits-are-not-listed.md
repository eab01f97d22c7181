# The conflict copy of an evicted mount was not listed

Found by a model tester.

- **Symptom.** `conflicts list` said "No conflicts" beside a file `NAME.conflict-SITE-ID`.
- **Cause.** That copy is an ordinary file. As a concurrent version it would be the newest, and displace the next holder's save.
- **Fix.** Its commit adds a row to the shard's log of discarded moves, without an expiry. A node of 0.4.0 shows that as a lost rename.
  At first only the evicted mount's site listed it. A merge now adds that row for a new file whose name has its own inode in a conflict suffix.
- **Cost.** It is listed until the shard has logged 16,384 further rows. Other sites also list a revived file that has got such a name.
- **Test.** `the_unsaved_edits_of_a_guarded_file_become_a_conflict_copy`, `tests/cases/evicted_edits_are_not_listed_as_conflict.py`, `tests/cases/other_site_omits_evicted_edits.py`.
