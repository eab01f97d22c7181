# Another mount overwrote a running program

Found by a model tester.

- **Symptom.** After a `cp` over it and a `stat`, the program died of `SIGBUS`.
- **Cause.** Its handle followed new versions like any reader's.
- **Fix.** A handle for execution keeps its version, and new opens get another kernel node.
- **Cost.** The kernel does not cache the name of a running program. Handles that shared its bytes stay on that version too.
- **Test.** `tests/cases/running_program_is_overwritten.py`.
- **Open.** `tests/cases/running_program_freezes_readers.py` shows such a handle, and fails. It shares the kernel's pages with the program, and
  FUSE cannot move an open handle to another inode. Refusing the write with `ETXTBSY` would need a registration at each `execve`, and was not built.
  It would not cover the write of another site either. A separate kernel inode for each `execve` would end the local `ETXTBSY`, and
  make `/proc/PID/exe` show the program as deleted. The real kernel does that as soon as the name resolves to another inode.
