# Set-id bits differed from those on a local disk

Found by a model tester.

- **Symptom.** A user's write through a descriptor that root had opened kept the bits, and root's write through a user's cleared them.
  A write to an unlinked file kept them. Anybody's `chown(-1, -1)` succeeded while the file was open for writing.
- **Cause.** An edit had the credentials of the handle's opener. Only a commit cleared the bits, and an unlinked file needs none. The
  kernel sends the same empty request for that `chown` as before a write.
- **Fix.** An edit has the credentials of its caller, and clears the bits of an unlinked file by a call of its own. The mount tells
  `chown` from a write by the system call in `/proc`. If it cannot read that, the `chown` still succeeds without effect.
- **Cost.** Reads of `/proc` for each edit of a file with such bits, and whenever the user of a handle changes.
- **Test.** `set_id_bits_differ.py`, of whose 109 calls 52 differed.
