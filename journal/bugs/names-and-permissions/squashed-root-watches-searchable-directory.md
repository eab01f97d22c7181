# Squashed root could watch a directory with mode 0711

Found by a model tester.

- **Cause.** The kernel cached its attributes, and a request did not tell the check of the directory from a path walk through it.
- **Fix.** The kernel stack of the thread tells them apart. A directory that not everybody may list gets no attribute timeout. Root gets none for any directory without mode 0777.
- **Cost.** On a mount that squashes root, each step of a path walk through such a directory is a request.
- **Still open.** Within 140 ms of another user's call, `access(W_OK)` on a public directory can succeed. Closing that would take a request for each step of every walk.
- **Test.** `tests/cases/squashed_root_cannot_watch_searchable_directory.py`, `squashed_root_may_write_public_directory.py`.
