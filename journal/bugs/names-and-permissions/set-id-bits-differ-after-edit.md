# Set-id bits differ from those on tmpfs after four kinds of edit (open)

Found by a model tester.

- **Symptom.** A `fallocate` within the size keeps them. After a write by squashed root, or one that follows another mount's `chmod`, `fstat` shows them until the `close`. A store to a mapping clears them.
- **Cause.** By reading: the commit of an edit clears them, and a write commits at once only if the mount knows of the bits and takes its user for unprivileged. Such a `fallocate` makes no edit, and a write-back is one.
- **Fix of two.** `fallocate` ends by clearing the bits that remain, without a new version. A mount takes its squashed root for unprivileged, as the nodes do.
- **Cost.** One call or commit, only for a file that has the bits.
- **Fix of the write after another mount's `chmod`.** The attributes of an open file lack the bits that its next commit will clear. That needs no call.
  So they also vanish at once, instead of at the commit, if that `chmod` follows the unsaved write.
- **Fix of the store.** A commit of only write-backs states `CAP_FSETID`. One with an unprivileged write among them does not.
- **Open.** The store still clears the bits on a host whose root is squashed, because nodes restrict its capabilities. By reading, so it does for a user whose capabilities are
  of another user namespace. A flag in the commit would let such a host rewrite a set-uid program of root that it may write, by any call. That was not built.
- **Test.** In `tests/cases`, `set_id_bits_outlast_edit.py`, `set_id_bits_outlast_write_after_chmod.py` and `store_and_write_clear_set_id_bits.py` pass.
  `set_id_bits_differ_after_edit.py` has got a fifth edit, the store on a squashed host, and fails only for that.
