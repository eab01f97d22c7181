# An append waited for data that another mount had replaced

Found by a model tester.

- **Symptom.** In a partition, an append through an earlier handle failed with `EIO` after 6 s, although its site had overwritten the whole file.
- **Cause.** An append waits for the data of its base, and the kernel asks for no attributes before a write.
- **Fix.** If that wait fails or takes 0.5 s, the handle is refreshed, as by `fstat`. The same holds for a write past the end. Any other write waits only in its commit, which now first
  asks whether this site has replaced a base from another site.
- **Cost.** One call to a node in the first case, and one in the first commit on such a base.
- **Test.** `append_waits_for_replaced_data` and `overwrite_waits_for_replaced_data` in `tests/cases`.
