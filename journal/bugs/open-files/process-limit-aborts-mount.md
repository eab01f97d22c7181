# A user's mount aborted when that user reached `ulimit -u`

Found by a model tester.

- **Symptom.** The mount ended with "OS can't spawn worker thread", and lost its unsaved edits.
- **Cause.** tokio ends an idle thread after 10 s, and panics if it then cannot start one for a pool that has none. The threads for bulk connections and for socket writes started at their first use, with `expect`.
- **Fix.** A mount starts one thread of each kind, and keeps it. A job that gets no further thread waits, and the start is repeated. A bulk connection shares a running thread.
- **Cost.** An idle mount has up to five further threads, two of which wake once a second. Calls that need many threads wait while the limit is reached.
- **Test.** `tests/cases/process_limit_aborts_user_mount.py`.
