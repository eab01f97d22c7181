# The offset after a locked append was wrong

Found by a model tester.

- **Symptom.** Two mounts that appended in turn under a lock got the offsets 10, 10, 20, 20.
- **Cause.** The kernel was told no new size if the file had no readable handle.
- **Fix.** It is told after each rebase.
- **Open.** A lock or `fstat` [brings a smaller size](../open-files/seek-misses-truncation.md) too. Without either, the kernel computes the offset
  before it sends any request, and the reply to a write has no offset. Only a truncation that waits for every mount that has the file open could precede that.
  It would need a lease for each open file, and a stopped mount would delay it. [Three attempts](../open-files/append-offset-misses-other-mount.md) failed. `tests/cases/offset_after_truncation.py` fails. The saved file is right.
- **Cost.** One notification for each rebase of a write-only file.
- **Test.** `tests/cases/offset_after_locked_append.py`.
