# A displaced writer and its viewer got wrong answers

Found by a model tester, before a release.

- **Symptom.** A job had saved 20,000 bytes, another site replaced them by 7, and a viewer on the job's mount read those. Then:
  - The job's `echo >>/dev/stdout` appended to the other site's version.
  - After a write through another reopened handle, the job's next write failed with `ESTALE`.
  - The job's `SEEK_HOLE` gave 7.
  - The viewer's `fstat` gave 20,000 in another thread or a child, so a mapping of that length raised `SIGBUS`.
- **Cause.** `4e30e96b` [displaced the writer](../../readers-beside-writers.md#a-writer-in-the-middle-of-its-output), so one kernel inode stood for two versions.
  `SEEK_HOLE` did not move the buffer back. A reopen joined the viewer's version. `fstat` chose a version by the calling thread.
- **Fix.** That commit is undone. Only `SEEK_HOLE` names its handle, and could have been repaired. Moving back at each reopen would give the viewer's
  `/dev/stdin` the overwritten bytes, and one size for every `fstat` is wrong for one of the two handles. Neither was built.
- **Cost.** The viewer's `read` [gives `ESTALE` again](estale-after-remote-write.md), as in 0.4.0.
- **Test.** `tests/cases/viewer_causes_wrong_answers_beside_job.py`.
