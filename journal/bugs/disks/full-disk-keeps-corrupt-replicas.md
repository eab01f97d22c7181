# A full disk keeps its corrupt replicas

Found by a model tester. Open. It has returned with [a fix](repairs-exhaust-reserve.md).

- **Symptom.** A full disk has 24 corrupt replicas of 100 kB each, and a reserve of 10 MiB. Reads return the right bytes, but repair none (C61).
- **Cause.** `replace_if_corrupt` returns `NoSpace` unless the segment is being compacted, which needs deleted records.
- **Suggested fix.** Let other repairs use a bounded part of the reserve.
- **Test.** `tests/cases/full_disk_keeps_corrupt_replicas.py`.
