# A follower read zeros in place of an appended line

Found by a model tester.

- **Symptom.** Beside a mapping of the header, about one line in 400 read as zeros once.
- **Cause.** An invalidation raised the kernel's size before it dropped the old last page.
- **Fix.** It drops the pages before that too.
- **Cost.** One more notification for each invalidation.
- **Test.** `tests/cases/follower_reads_zeros_beside_mapping.py`.
