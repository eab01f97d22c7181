# Retirement dropped a file that was committed together with another

Found by a model tester.

- **Symptom.** A synced file that the lost site had compressed and deleted was neither restored nor saved in `lost+found`.
- **Cause.** The versions of a group commit share one timestamp, and the set of restored versions was keyed by timestamp alone.
- **Fix.** That set and the suffix of a name in `lost+found` include the inode. The search for fragments compares manifests too.
- **Cost.** None.
- **Test.** `tests/cases/lost_and_found_skips_group_commit.py`.
