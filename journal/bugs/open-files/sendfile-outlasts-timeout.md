# `sendfile` waited for the end of an outage

Found by a model tester.

- **Symptom.** On a soft mount, `sendfile` from a read-only handle did not return while another process had the file open with `O_RDWR`.
- **Cause.** Each fill of such a file was repeated through an outage, to protect the page faults of writable mappings.
- **Fix.** Only the fills of a writable handle are repeated.
- **Cost.** `sendfile` from the `O_RDWR` handle itself still waits, because its fills equal page faults.
- **Test.** `tests/cases/sendfile_outlasts_timeout_in_outage.py`.
