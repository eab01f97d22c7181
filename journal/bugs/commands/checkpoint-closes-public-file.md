# A checkpoint makes a public file of a snapshot private

**Found by** a model tester, with `checkpoint_closes_public_file_in_snapshot`. It is the cost of [the search for successors](snapshot-exposes-file-after-chmod.md).

**Symptom.** A public file was saved by rename, and then deleted. After a checkpoint, other users got `EACCES` from `cat` and `restore`, and root's
`restore --to` gave the mode 600 instead of 644.

**Cause.** Compaction drops the successor, which no snapshot has. Its mode is then unknown, and `list_successors` counts it as private.

**Fix.** A forgotten successor no longer counts. A protected one [leaves a row](../../snapshot-permissions.md) when it is deleted.

**Test.** The case, and `chmod_protects_snapshot_after_any_save`.
