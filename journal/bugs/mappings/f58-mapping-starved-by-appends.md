# Small saves kept a large mapping from being saved

Found by a model tester.

- **Symptom.** `msync` of 300 MiB gave `EIO` beside 20 appends a second.
- **Cause.** Each rebase read all written-back ranges from both versions, which outlasted the reservation.
- **Fix.** It compares the extents of the versions, and reads only those that differ.
- **Cost.** None.
- **Test.** `tests/cases/mapping_starved_by_appends.py`.
