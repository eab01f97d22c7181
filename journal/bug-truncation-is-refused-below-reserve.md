# A file cannot be emptied while the metadata disks are full

Found by a model tester.

- **Symptom.** Once the nodes have noticed that their disks are below the reserve, `: > log` and `truncate --size 0 log` give `ENOSPC`,
  while `rm log` works. No data is lost, and the runbook promises only deletions. But [an earlier fix](bug-truncation-mark-is-ignored.md)
  meant `: > log` to work on full disks. Its case passed only if it truncated before the nodes had queried their disks.
- **Cause.** `Mutation::run_call` exempts only deletions and `SetLocks` from `MetadataDiskFull`. A truncation is a `Call::Commit`.
- **Open.** No fix has been tried. The announcement of a truncation, and the commit of an empty manifest, could use the reserve too.
- **Test.** `tests/cases/truncation_is_refused_below_reserve.py`.
