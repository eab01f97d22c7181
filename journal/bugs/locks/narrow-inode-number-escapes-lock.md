# With `inode32`, stores to a mapping escaped a lost lock

Found by a model tester.

- **Symptom.** A daemon's stores to an inherited mapping were committed under the next holder's lock.
- **Cause.** `/proc` shows the 32-bit inode number, and the client compared it with the full one. The two are equal only on the first shard of the first site, where the other cases have their file.
- **Fix.** The mount gives the client its conversion, for the loss of a lock and for its release.
- **Test.** `tests/cases/narrow_inode_number_escapes_lock.py`.
