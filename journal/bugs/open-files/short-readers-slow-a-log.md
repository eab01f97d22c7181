# Readers with short-lived handles slowed the writers of a log

Found by a model tester.

- **Symptom.** On a host with 4,000 threads, a log got 28 appends in 6 s beside such a reader, and 3,610 in 12 s without one.
- **Cause.** Each open forgot that all readers were known. So each change of size [searched all threads of the host](../../preempted-readers.md).
- **Fix.** A node that is opened within 1 s of a growth, or has changed its size under its cached pages, starts with known readers. None can have a page before the first handle.
- **Cost.** Its reads ask for the attributes for up to 1 s. The first change of size after a quiet second still searches. The gain was not measured.
- **Test.** `growing_file_needs_no_search_until_its_attributes_get_a_timeout`.
