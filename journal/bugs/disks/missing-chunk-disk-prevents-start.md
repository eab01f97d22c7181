# An unprivileged node did not start without a chunk disk

Found by a model tester.

- **Symptom.** With the disk unmounted, the node exited with `Permission denied`, and advised a `chown` of the mount point.
- **Cause.** The failure to create the directory counted as a configuration error, not as a failed disk.
- **Fix.** A chunk directory that does not exist and cannot be created is an absent disk. `status` reports it.
- **Cost.** None.
- **Test.** `tests/cases/missing_chunk_disk_prevents_start.py`.
