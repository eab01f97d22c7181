# `sendfile` waited for the end of an outage

Found by a model tester.

- **Symptom.** On a soft mount, `sendfile` from a read-only handle did not return while another process had the file open with `O_RDWR`.
- **Cause.** Each fill of such a file was repeated through an outage, to protect the page faults of writable mappings.
- **Fix.** Only the fills of a writable handle are repeated.
  Those of `sendfile` from such a handle equal page faults, so the mount reads the thread's system call before it repeats one.
- **Still open.** It waits if the mount cannot trace the process.
- **Test.** `tests/cases/sendfile_outlasts_timeout_in_outage.py`, `sendfile_from_writable_handle_outlasts_timeout.py`.
