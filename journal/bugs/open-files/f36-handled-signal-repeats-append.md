# A handled signal repeated an append

Found by a model tester.

- **Symptom.** A `SIGHUP` with a handler during a slow `write` gave `EINTR`. The program repeated the call, and the record
  was in the file twice.
- **Cause.** The mount replied `EINTR` for four signals even if they had a handler, and let the request finish.
- **Fix.** Only a fatal signal ends a request, except for lock waits and the commands' `ioctl`s, whose work is dropped.
- **Cost.** A handler runs only after the blocked call has returned, as on a local disk.
- **Test.** `tests/cases/handled_signal_duplicates_append.py`, `a_signal_with_a_handler_is_not_fatal`.
