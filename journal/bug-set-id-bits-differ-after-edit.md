# Set-id bits differ from those on tmpfs after four kinds of edit (open)

Found by a model tester.

- **Symptom.** A `fallocate` within the size keeps them. After a write by squashed root, or one that follows another mount's `chmod`, `fstat` shows them until the `close`. A store to a mapping clears them.
- **Cause.** By reading: the commit of an edit clears them, and a write commits at once only if the mount knows of the bits and takes its user for unprivileged. Such a `fallocate` makes no edit, and a write-back is one.
- **Why it is open.** No fix was tried.
- **Test.** `tests/cases/set_id_bits_differ_after_edit.py` fails.
