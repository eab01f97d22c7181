# A child's ignored `close` error let a rename publish an empty file

Found by a model tester.

- **Symptom.** After an outage during which the writer had started a child, its rename was visible without the bytes.
- **Cause.** Any failed `close` counted as having told the file's writers.
- **Fix.** It counts only if all writers belong to the caller's process.
- **Cost.** None.
- **Test.** `the_error_of_another_thread_exempts_no_file_from_write_order`, `tests/cases/child_close_skips_write_order.py`.
