# An `O_DSYNC` append was split

Found by a model tester.

- **Symptom.** Lines of one `writev` with 401 buffers were interleaved between two mounts.
- **Cause.** A direct write arrives in parts of 256 buffers, and the mount committed after each.
- **Fix.** Such handles use the page cache, with which the kernel asks for the commit after the last part.
- **Cost.** None measured.
- **Test.** `tests/cases/synchronous_append_is_split.py`.
