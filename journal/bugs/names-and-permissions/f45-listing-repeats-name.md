# A listing returned one name twice

Found by a model tester.

- **Symptom.** Among thousands of names with a common prefix of 144 bytes, one was listed twice.
- **Cause.** An offset was a hash, so a reply that ended between two names with one hash resumed at the first.
- **Fix.** Such a position gets an offset above all hashes, for which the handle remembers the names that it has returned.
- **Cost.** None.
- **Test.** `each_position_among_equal_hashes_is_distinct`, `tests/cases/listing_repeats_long_names.py`.
