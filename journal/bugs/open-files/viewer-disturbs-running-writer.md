# A viewer's read damaged the output of a running writer

Found by a model tester.

- **Symptom.** After a remote write and a viewer's `read`, a job's `ftruncate` to its `fstat` size replaced its bytes by zeros. Its mapping raised
  `SIGBUS`, and its `write` failed beside the viewer's lock.
- **Cause.** [A fix for readers](estale-after-remote-write.md) let a read move a writer that had written without a lock. The kernel has one size and one
  page cache for both, and `fstat` names no handle.
- **Fix.** That part is undone. Moving only `O_WRONLY` writers would prevent the `SIGBUS`, but not the other two. Moving back at each `fstat` would
  show the old size to a `stat` by path. Neither was built.
- **Cost.** The viewer's `read` gives `ESTALE` again, as in 0.4.0.
- **Test.** `tests/cases/viewer_disturbs_running_writer.py`, `an_edit_without_a_lock_prevents_moves_by_other_handles`.
