# A store was lost because another file had replaced a remembered size

Found by a model tester.

- **Symptom.** Another mount extended a file between this mount's lookup and its open. `msync` succeeded and the store was lost in 51 of 628 rounds, and `sendfile` was short.
- **Cause.** The sizes that were sent to the kernel were in a table with 16,381 slots. After a collision, a missing size counted as the right one.
- **Fix.** Each node keeps its size until the kernel forgets it, and a missing one counts as wrong.
- **Cost.** One hash table entry for each inode in the kernel's cache.
- **Test.** `sent_size_lasts_until_its_node_is_forgotten`, `tests/cases/open_keeps_old_size_beside_other_stat.py`.
