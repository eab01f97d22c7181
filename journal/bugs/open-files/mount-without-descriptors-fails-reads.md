# A mount without free descriptors failed reads

Found by a model tester.

- **Symptom.** With a limit of 256 descriptors and 400 open files that another mount shortened, 149 handles gave `EIO` for good. No wrong byte was read.
- **Cause.** Each open file that another mount has changed kept a control descriptor until its last release. Without one, `leave_size_to_kernel` retires the node at the next shrink.
- **Fix.** An `open` that finds no free descriptor closes the idle ones, and is repeated.
- **What remains.** Those that are in a call stay open. An ordinary user's mount cannot open a closed one again if the file's mode now denies that.
- **Cost.** None below the limit.
- **Test.** `tests/cases/mount_without_descriptors_fails_reads.py`.
