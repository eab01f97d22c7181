# Saves to a file that survived `rm` were dropped

Found by a model tester.

- **Symptom.** One site removed an open file while another renamed it. After the merge, `fsync` and `close` at the first
  site succeeded and saved nothing.
- **Cause.** The client cached that the file was unlinked, and never asked again.
- **Fix.** That flag is a hint. A reply with a link clears it, and a save is dropped only after `LocateFile` has confirmed
  it. Edits that an unlinked file had folded into its base cannot be rebased, so they become a concurrent version.
- **Cost.** One read for each `fsync` or `close` of an unlinked file with edits, which therefore fails without a quorum.
- **Test.** `write_after_revived_unlink.py`, `write_to_rescued_file_is_lost.py`,
  `an_overruled_local_unlink_drops_no_save`.
