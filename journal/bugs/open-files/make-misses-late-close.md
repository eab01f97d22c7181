# `make` keeps an output that was built between a `write` and its `close` (open)

Found by reading.

- **Symptom.** One mount writes a source. A second builds from the old content. After the `close`, the source is older than the output.
- **Cause.** A version has the time of its last `write`, but other mounts see it only from its commit on.
- **Why it is open.** Using the time of the commit changes the times at `close`, which `tests/cases/ctime_changes_at_close.py` forbids. It also
  moves the fault: an output that is closed late would be newer than a later change of its source. Only a commit in each `write`, or a recall of
  unsaved edits by every reader, gives a local disk's result. Both would end atomic rewrites, and neither was built.
- **Failed.** A model fixer had the leader record the last open of each file, and use the time of the commit only if that followed the last `write`. The case passed.
  It failed again once the second mount had read the source five times before the edit: a mount can open a file from its cache, which no node sees. The change was not kept.
- **Test.** `tests/cases/make_misses_late_close.py` fails.
