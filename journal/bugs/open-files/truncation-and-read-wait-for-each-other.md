# A truncation and a short read wait 1 s for each other

Found by a model tester.

- **Symptom.** On one mount, 13 of 681 truncations to 5,000 bytes took 1 s, after an append and beside readers. None of 2,427 did at `eb74367`.
- **Cause.** `finish_truncation` waits for the running size notification, which waits for the locked last page.
  The read of that page [waits for the truncation](reader-gets-zeros-after-own-truncation.md). `SIZE_NOTIFICATION_TIMEOUT` ends the cycle.
- **Fix.** The truncation stops waiting once the thread of the notification is blocked, because the kernel raises the size before it locks the page. None of 9,164 truncations was then slow.
- **Test.** `tests/cases/truncation_and_read_wait_for_each_other.py`.
