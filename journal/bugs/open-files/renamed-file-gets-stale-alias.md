# `lchmod` gave `ESTALE`, and a watch stayed silent, after another mount's rename

Found by a model tester.

- **Symptom.** A thread called `stat` on a file, and another mount renamed it. The thread's next call on the new name failed, if that was `lchmod`,
  or `inotify_add_watch` reported nothing.
- **Cause.** The two lookups look like those of a `rename` that has lost a race, so the second returned an alias on which every request fails. The kernel
  does not repeat a call on an `O_PATH` descriptor, and a watch sends no request.
- **Fix.** A lookup returns an alias only if its system call can be a `rename`. If the mount may not trace the caller, it tests the lock of the parent,
  as it did for directories.
- **Cost.** One read of `/proc` for such a lookup.
- **Test.** `tests/cases/renamed_file_gets_stale_alias.py`.
