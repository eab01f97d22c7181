# A save after an interrupted retirement made the next run fail

Found by a model tester.

- **Symptom.** The run failed with "the name exists" until its timeout.
- **Cause.** The restored file still had its temporary name, but no longer the expected content. This came with the restore into a new inode.
- **Fix.** A run that finds all links transferred only cleans up. Otherwise it takes the next free temporary name.
- **Cost.** None. An interruption between the last two calls leaves an empty `NAME.lost-INODE`.
- **Test.** `tests/cases/edit_blocks_interrupted_retirement.py`.
