# A write to a full site hung for ten minutes

Found by a model tester.

- **Symptom.** While another user deleted a small file each second, a write sent 683 GiB and gave `EIO` after 615 s.
- **Cause.** Each freed chunk extended the wait for space, and the client repeated the whole write every 100 ms until its own
  timeout.
- **Fix.** Freed chunks no longer extend a running wait, so it ends in `ENOSPC` after 2 minutes. The delay between repetitions
  grows to 2 s.
- **Cost.** A waiting write notices new space up to 2 s later. The case still sends 19 GiB in its 122 s, because a node cannot ask
  for a poll without the chunks.
- **Test.** `tests/cases/full_site_hangs_write.py`, and a unit test in `expected_space.rs`.

The first attempt also delayed the repetitions to an unreachable node, which lengthened that refusal and failed a test of
durability.
