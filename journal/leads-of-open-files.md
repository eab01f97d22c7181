# Leads on open files

Model testers noted these in 0.2.0.

| Lead | Result |
|---|---|
| Calls stall for 2 to 13 s with thousands of unsaved files | Not reproduced. In 20 s of writes to 6,000 open files, the slowest took 0.02 s, and 0.46 s before [new files had marks](bugs/open-files/rewrites-of-new-file-are-mixed.md). Creating them took 11.3 s instead of 7.8 s. One run each. |
| An error of another open file fails a lock | Not tried. It is intended: the lock would otherwise be granted with old bytes of a file that it guards. |
| SQLite once gave "attempt to write a readonly database" | Not seen again in a model tester's runs of five journal modes with kills and node faults. |
| A commit whose request has expired never resolves | `tests/cases/open_file_is_stuck_after_long_outage.py` |
| A child's failed `close` exempts a file from the write order | `tests/cases/child_close_skips_write_order.py` |
| `link` gives a writer the size of a remote version | `tests/cases/link_shrinks_open_file.py` |
