# A file cannot be emptied while the metadata disks are full

Found by a model tester.

- **Symptom.** Once the nodes have noticed that their disks are below the reserve, `: > log` and `truncate --size 0 log` give `ENOSPC`,
  while `rm log` works. No data is lost, and the runbook promised only deletions. But [an earlier fix](bug-truncation-mark-is-ignored.md)
  meant `: > log` to work on full disks. Its case passed only if it truncated before the nodes had queried their disks.
- **Cause.** `Mutation::run_call` exempted only deletions and `SetLocks` from `MetadataDiskFull`. A truncation is a `Call::Commit`.
- **Fix.** Commits with an empty manifest use the reserve too. Those are the calls on a truncation's mark, and the commit of the empty version.
- **Cost.** As on a full local disk, a rewrite with `O_TRUNC` now opens, and can leave the file empty. Its `fsync` or `close` gives `ENOSPC`.
- **Remains.** A truncation to a size above zero can need a new chunk, and is still refused.
- **Test.** `tests/cases/truncation_is_refused_below_reserve.py`. `truncation_fails_on_full_disk.py` fills the metadata disks again, and now waits until
  the nodes have noticed. Both fail without the fix.
