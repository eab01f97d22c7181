# A store under a lock replaced a remote version that it had not read (partly open)

Found by a model tester.

- **Symptom.** An editor had read a file without a lock. After another site's write, it locked the file and copied its old buffer into a mapping.
  That write was then in no version.
- **Cause.** The page fault of the store sends a read request, which counted as [a read under a lock](../../remote-version-views.md).
- **Fix.** Only the `read` system calls count.
- **Cost.** A handle that has been used without a lock, and then reads only through a mapping, leaves a conflict copy of each remote version that it
  overwrites. Its page faults under a lock read `/proc`.
- **Limit.** If the mount may not trace the thread, a page fault still counts. Otherwise no read would, and SQLite would leave conflict copies.
- **Test.** `locked_store_drops_unread_version.py`. `locked_store_outside_pid_namespace.py` is expected to fail.
