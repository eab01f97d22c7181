# A mount without free descriptors fails reads

Found by a model tester. Open.

- **Symptom.** With a limit of 256 descriptors and 400 open files that another mount shortens, 149 handles give `EIO` for good. No wrong byte is read.
- **Cause.** Each open file that another mount has changed keeps a control descriptor until its last release. Without one, `leave_size_to_kernel` retires the node at the next shrink.
- **Suggested fix.** Close idle control descriptors on `EMFILE`. It was not tried: they belong to their nodes, and no list of them exists.
- **Test.** `tests/cases/mount_without_descriptors_fails_reads.py`.
