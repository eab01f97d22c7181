# A refused restoration deleted the live file

**Found by** a model tester, with `failed_restore_deletes_current_file`.

**Symptom.** Above a quota, `restore` unlinked each changed file, created none, and reported no deletion. An interruption left files missing too.

**Cause.** The unlink and the creation were two calls, also for hard links and for a change between file and directory.

**Fix.** `Call::ReplaceEntry` does both in one transaction, so a quota sees only the growth. What a quota refuses is repeated after all deletions. An error
that ends the command is now part of its report. See `journal/safe-copies.md`.

**Cost.** A new call of protocol 5. Until the gate opens, a temporary name and a rename take its place.

**Test.** The case, `admin/tests/cluster/restorations.rs`, and `interrupted_copies.rs` beside it.
