# Retirement dropped a version that was edited in the middle and extended

Found by a model tester.

- **Symptom.** The earlier version, whose backup was lost with the site, was not saved in `lost+found`.
- **Cause.** A version counted as an earlier stage of the current one if 4 KiB at each end were equal.
- **Fix.** All extents that the two do not share are compared.
- **Cost.** Retirement reads both versions if a rewrite has produced equal bytes in other chunks.
- **Test.** `tests/cases/lost_and_found_omits_edited_file.py`.
