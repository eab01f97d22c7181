# A marker was visible before a worker's stores to an inherited descriptor

Found by a model tester.

- **Symptom.** A forked worker mapped its parent's descriptor and stored a result. Another mount saw the parent's later
  marker beside the old bytes.
- **Cause.** The mount looked for mappings only in the opener and the caller.
- **Fix.** It also reads those of the opener's descendants, from `/proc/PID/task/TID/children`, and always those of the caller.
  Dropping the pages of every
  `O_RDWR` file instead was rejected: it would make all users wait for a read of data that has not arrived.
- **Cost.** A change reads `/proc` for each such descendant, if the file has cached pages.
- **Test.** `marker_precedes_stores_of_child.py`, `marker_precedes_stores_of_daemon.py`.
