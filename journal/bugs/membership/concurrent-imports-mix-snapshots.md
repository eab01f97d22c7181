# Two imports at once activated a corrupt site

Found by a model tester.

**Symptom.** The new site listed more names than the others, and `fsck` found wrong link counts.

**Cause.** Both commands read the same attempt number and added 1, so both loaded their snapshots into one attempt.

**Fix.** Each adds a random number, and checks that each shard was cleared for its own attempt.

**Cost.** None.

**Test.** The case `concurrent_imports_mix_snapshots`.
