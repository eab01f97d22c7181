# An editor whose read was cached drops a remote version

Found by a model tester.

- **Symptom.** An editor opens a file, `cat` reads it, and the editor reads it at once without a lock. Another site rewrites it. The editor's next
  locked write leaves no conflict copy, in 10 of 10 files (B27). It leaves one without the `cat`, or if its read comes 0.3 s later.
- **Cause.** The lookup before the `open` had given the attributes a timeout. The kernel served the editor's read without a request, so
  `is_access_unlocked` stayed unset, and `apply_view` kept nothing.
- **Fix.** An `O_RDWR` open that uses the page cache expires the attributes. An open file gets no new timeout.
- **Cost.** One notification for each such open.
- **Test.** `tests/cases/cached_read_lets_editor_drop_remote_version.py`.
