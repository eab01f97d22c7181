# A mapping's write-back destroyed saved appends

Found by a model tester.

- **Symptom.** Records that were appended beside a mapped header became zeros, on one mount or two.
- **Cause.** A whole page was corrected only by the difference of two base versions. That missed the edits of handles that
  bypass the page cache, and unsaved appends that a rebase had moved.
- **Fix.** Each change that the kernel lacks keeps snapshots of the content before and after it, until its invalidation ends.
  A write-back applies them to the bytes that were not stored to, unless the kernel has read the page again. A rebase merges
  logged write-backs three ways, while edits wait.
- **Cost.** Two lists of extents for each such change, while the file is claimed.
- **Test.** `a_store_undoes_no_edit_of_another_handle`, `tests/cases/mapping_zeroes_appends.py`,
  `tests/cases/mapping_overwrites_rebased_appends.py`.
