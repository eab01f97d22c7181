# An editor whose read was cached drops a remote version

Found by a model tester.

- **Symptom.** An editor opens a file, `cat` reads it, and the editor reads it at once without a lock. Another site rewrites it. The editor's next
  locked write leaves no conflict copy, in 10 of 10 files (B27). It leaves one without the `cat`, or if its read comes 0.3 s later.
- **Cause.** By reading: `lease_attributes` gives the attributes a timeout although the node has a writer. The kernel then serves the editor's read
  without a request, so `is_access_unlocked` stays unset, and `apply_view` keeps nothing.
- **Suggested fix.** Give no timeout while the node has a writer, and expire the attributes at a writable `open`.
- **Test.** `tests/cases/cached_read_lets_editor_drop_remote_version.py`, an expected failure.
