# One `O_DIRECT` append was stored with its parts shuffled

Found by a model tester.

- **Symptom.** `ABCDEFGH`, of 1 MiB each, became `AEGHBCDF`.
- **Cause.** With `FUSE_ASYNC_DIO` the kernel sends all parts at once. Since [appends read
  `/proc`](k1-append-is-split.md) on other threads, they overtook each other.
- **Fix.** The mount no longer negotiates it.
- **Cost.** The parts of an `O_DIRECT` call run one after another, and AIO on such a handle is synchronous.
- **Test.** `tests/cases/direct_append_is_reordered.py`.
