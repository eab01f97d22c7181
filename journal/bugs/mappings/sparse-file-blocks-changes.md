# A large sparse file blocked all changes of its mount

Found by a model tester.

- **Symptom.** With a file of 4 EiB open, `mkdir` would have taken days.
- **Cause.** Each change probed the whole size for write-backs, in steps of 1 GiB, even after a direct read.
- **Fix.** The mount records the steps that have got pages, and probes only those.
- **Cost.** A file of over 16 GiB loses its cached pages when it is opened with `O_RDWR`, because their offsets are unknown.
- **Test.** `only_windows_with_pages_are_listed`, `tests/cases/sparse_file_blocks_all_changes_of_mount.py`.
