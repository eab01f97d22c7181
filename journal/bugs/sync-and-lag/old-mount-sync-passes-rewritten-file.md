# `sync` on an older mount passed a rewritten file at an added site

Found by a model tester.

**Symptom.** `sync --to` succeeded, but the added site held only a fragment of a later version.

**Cause.** The mount has no address of that site, and so did not tell it which position it awaited.

**Fix.** Its own site passes that request on.

**Cost.** One more hop for such a mount.

**Test.** The case `old_mount_sync_passes_rewritten_file`.
