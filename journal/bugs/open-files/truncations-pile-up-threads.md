# Truncations gave a mount thousands of threads

Found by a model tester.

- **Symptom.** A mount had 1,000 threads after 5 s.
- **Cause.** Each request for the inode lock took a thread, and could not be withdrawn.
- **Fix.** The callers for one node share one request. The case now peaks at 18 threads.
- **Cost.** None known.
- **Test.** `tests/cases/truncations_pile_up_mount_threads.py`.
