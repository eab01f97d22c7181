# A file cannot be emptied while the metadata disks are full

Found by a model tester.

- **Symptom.** Once the nodes have noticed that their disks are below the reserve, `: > log` and `truncate --size 0 log` give `ENOSPC`,
  while `rm log` works. No data is lost, and the runbook promises only deletions. But [an earlier fix](truncation-mark-is-ignored.md)
  meant `: > log` to work on full disks. Its case passed only if it truncated before the nodes had queried their disks.
- **Cause.** `Mutation::run_call` exempts only deletions and `SetLocks` from `MetadataDiskFull`. A truncation is a `Call::Commit`.
- **Open.** Letting the commit of an empty manifest use the reserve passed the case. It was undone, because [a shell redirection then emptied its file](redirection-empties-file-on-full-disks.md).
- **Test.** `tests/cases/truncation_is_refused_below_reserve.py`.
