# A terminated mount released its locks and kept saving

Found by a model tester.

- **Symptom.** After SIGTERM, another mount got a lock, and the first holder's `fsync` then replaced its content.
- **Cause.** Each file's locks were released after its own commit, while requests were served until the slowest commit ended.
- **Fix.** The mount saves all files, and then fences each locked file before it releases the locks.
- **Cost.** The locks are held until the slowest commit ends.
- **Test.** `tests/cases/terminated_mount_writes_without_lock.py`.
