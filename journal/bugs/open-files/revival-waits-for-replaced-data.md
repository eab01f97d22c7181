# A revival waited for the data that its rewrite replaced

**Found by** a model fixer, in the log of a run of `tests/stress/file-data` that had passed. It came with [the order of revivals](revived-marker-precedes-data.md), and is in no release.

**Symptom.** After the loss of a site, each change through one survivor's mount failed with `EIO`, for the remaining 100 s of the run. A partition is enough.

**Cause.** A deleted file whose edits are interleaved with those of others is revived with its base. This site lacked the chunks of that base, so the file was stalled. Its probe
flushes only the edits, and passed, so each barrier repeated the attempt until its timeout.

**Fix.** If the base has not arrived after 2 s, and the edits include a truncation to zero, the file is revived empty. The load now checks that the survivors' mounts accept a change.

**Remains.** An overwrite in place keeps chunks of its base, which an empty version would not protect from collection. To commit its edits at once would break the write order. By reading, it still waits.

**Cost.** The file is visible as empty for one commit, after a wait of 2 s.

**Test.** The case `revival_of_incomplete_file_blocks_mount`.
