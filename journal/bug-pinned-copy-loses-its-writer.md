# A writer saved nothing if its conflict copy was changed before it was kept

Found by a model tester.

- **Symptom.** After `chmod -R` and `resolve --keep this`, a job's `fsync` succeeded and no file had its line.
- **Cause.** The `Lineage` row listed only the copies that the deleting call itself pinned.
- **Fix.** An attribute change, a rename, a link or a single commit that pins a copy lists it too. A writer follows that
  list only after a local unlink, so a remote delete still leads to a revival.
- **Remains.** By reading, a pin by another site or by a commit group is not listed. A pin keeps only 64 earlier entries.
- **Cost.** Up to two small rows for each pin.
- **Test.** `pinned_copy_loses_its_writer.py`, `changed_copy_loses_its_writer.py`.
