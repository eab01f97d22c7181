# A writer that was killed in an outage broke the descriptors of readers

Found by a model tester. It came with [another fix](killed-call-takes-effect-later.md).

- **Symptom.** After the site was back, an idle `O_RDONLY` descriptor of another process gave `EIO`.
- **Cause.** The unsaved edits were dropped by fencing the state, which the readers share.
- **Fix.** The edits are marked as abandoned, so no commit sends them and no open joins them. They are discarded once the
  running flush has ended.
- **Cost.** Until then, the earlier readers still see them.
- **Test.** `killed_writer_fences_readers.py`.
