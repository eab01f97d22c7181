# `dev node wipe` failed on a mount point

- **Found by** a model tester.
- **Symptom.** It deleted the node's data, and then failed with `EBUSY`.
- **Cause.** It removed the data directory itself, and created it again.
- **Fix.** It removes only the entries.
- **Test.** `wipe_fails_on_mount_point`.
