# A closed scratch file kept its room in a quota

**Found by** a model tester, with `closed_scratch_file_holds_quota`. It was a regression of [the limit for unlinked files](quota-is-exceeded-many-times.md), and was never released.

**Symptom.** A job opened, unlinked, wrote and closed one file of 6 MiB after another, under a quota of 10 MiB. The five files accepted 6, 4, 0, 0 and 0 MiB.

**Cause.** An unlinked file counted while it had a writable handle or unsaved edits. Its `close` does not save, so it counted until its timed save.
`quota_bounds_files_of_one_job` waits 30 s for the room, and so missed it.

**Fix.** Only a writable handle counts (`is_unlinked_writer` in `client/src/open_file/quota.rs`).

**Cost.** Not measured. A write that needs the room of the closed file first waits for the save of that file.

**Test.** The case. It is in `extended.txt`, because it allows the kernel 0.2 s for the `RELEASE` that follows `close`.
