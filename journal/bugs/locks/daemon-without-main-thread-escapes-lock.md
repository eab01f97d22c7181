# A daemon without its main thread escaped its lost lock

- **Found by** a model tester, before the release of the scan that finds the files of a job whose lock is lost.
- **Symptom.** A daemon called `pthread_exit` in its main thread, and lost its lock. A worker's stores to a mapping were then saved under another mount's lock, without a conflict copy.
- **Cause.** `/proc/PID/maps` and `fdinfo` are empty once the first thread has exited, so the scan found no file.
- **Fix.** The scan reads those of a live thread.
- **Test.** `daemon_without_main_thread_escapes_lock`.
