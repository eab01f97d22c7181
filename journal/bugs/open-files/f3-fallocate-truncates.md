# `fallocate` truncated what another mount had saved

Found by a model tester.

- **Symptom.** Two mounts each allocated and wrote 1 MiB of one file. The region that was saved first was gone.
- **Cause.** The mount compared the end with its old size and recorded `Edit::SetSize`, which a rebase replays as a
  truncation.
- **Fix.** `Edit::Extend` is replayed as a maximum. A range within the known size is first checked against the current size.
- **Cost.** One read of the attributes for such a range.
- **Test.** `tests/cases/fallocate_truncates.py`.
