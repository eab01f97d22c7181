# Set-id bits differ from those on tmpfs after four kinds of edit (open)

Found by a model tester.

- **Symptom.** A `fallocate` within the size keeps them. After a write by squashed root, or one that follows another mount's `chmod`, `fstat` shows them until the `close`. A store to a mapping clears them.
- **Cause.** By reading: the commit of an edit clears them, and a write commits at once only if the mount knows of the bits and takes its user for unprivileged. Such a `fallocate` makes no edit, and a write-back is one.
- **Fix of two.** `fallocate` ends by clearing the bits that remain, without a new version. A mount takes its squashed root for unprivileged, as the nodes do.
- **Cost.** One call or commit, only for a file that has the bits.
- **Why two are open.** No fix was tried for the write after another mount's `chmod`, which would need the current mode at each write, or for the store,
  for which a commit has no flag that keeps the bits.
- **Test.** `tests/cases/set_id_bits_outlast_edit.py` passes. `set_id_bits_differ_after_edit.py` fails for the other two.
