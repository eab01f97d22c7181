# An append landed inside a slow one

Found by a model tester.

- **Symptom.** A long `write` or `writev` had the line of another mount in its middle.
- **Cause.** A recall gave up the inode lock after 250 ms if any fill of the mount was waiting, although the writer made progress.
- **Fix.** It waits while a request of the write is running. Between the parts of an append, it gives up only if a fill has lacked its grant since the last part:
  for 250 ms if it is by the writer's thread, and otherwise for 2 s.
- **Cost.** Other mounts wait for the whole append, also while its buffer needs remote data.
- **Test.** `tests/cases/mapping_of_other_file_splits_append.py`, `tests/cases/reader_lets_other_mount_split_append.py`.
