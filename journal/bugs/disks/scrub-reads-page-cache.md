# The scrub missed corrupt small chunks

Found by a model tester.

- **Symptom.** A scrub found 1 of 21 corrupt chunks, and `status` was healthy.
- **Cause.** It read records of up to 64 KiB through the page cache. So did the check of an existing copy in a deduplicated write.
- **Fix.** Both use `Segments::verify_record`, which reads the device.
- **Cost.** One device read for each small chunk in a scrub and in a deduplicated write. It was not measured.
- **Test.** `tests/cases/scrub_misses_corrupt_small_chunks.py`.
