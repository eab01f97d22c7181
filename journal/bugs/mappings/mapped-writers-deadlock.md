# Short-lived handles deadlocked a recall

Found by a model tester.

- **Symptom.** Mounts that repeatedly opened, used and closed one file blocked for 12 to 36 s, and then gave `SIGBUS` or `EIO`.
- **Cause.** A recall's reference kept a node without handles attached to its buffer. That node invalidated the pages of its
  successor, and knew nothing of the fill that kept one of them locked. The recall also lacked the successor's inode lock.
- **Fix.** Only handles own the attachment of a cache. The calls on a cache end when it is detached. A recall locks each cache
  that is attached by then, and a cache that is attached during a suspension drops its own pages.
- **Cost.** An `open` during a recall can wait until the pages are dropped. Not measured.
- **Test.** `a_recall_waits_for_the_attached_cache_and_not_for_its_predecessor`, `tests/cases/mapped_writers_deadlock.py`.
