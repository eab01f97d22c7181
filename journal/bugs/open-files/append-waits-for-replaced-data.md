# An append waited for data that another mount had replaced

Found by a model tester.

- **Symptom.** In a partition, an append through an earlier handle failed with `EIO` after 6 s, although its site had overwritten the whole file.
- **Cause.** An append waits for the data of its base, and the kernel asks for no attributes before a write.
- **Fix.** If that wait fails or takes 0.5 s, the handle is refreshed, as by `fstat`. The same holds for a write past the end.
  A write inside the file does so [if its base has a successor](../retirement/old-descriptor-breaks-restored-file.md).
- **Open.** A write from before the replacement waits in its commit. A rebase before the flush fixed that, but was undone: it also changed what a retirement does beside such an edit, so that
  `recovery_names_a_lost_file_whose_truncation_is_not_saved` failed. Whether the new outcome was safe was not examined.
- **Cost.** One call to a node in that case.
- **Test.** `tests/cases/append_waits_for_replaced_data.py`, `overwrite_waits_for_replaced_data.py`.
