# `access(W_OK)` succeeded for read-only files (partly open)

Found by a model tester.

- **Cause.** The kernel answers `access` by the mode, and knows no read-only subtree.
- **Fix.** In a snapshot, the kernel caches no attributes, so each `access` sends a request. That fails with `EROFS` if `/proc` shows such a call.
- **Cost.** One read of `/proc` for each `stat`, `open` and path component in a snapshot.
- **Still open.** Tags, and filesets that another site writes. Their attributes would need a request and that read for each `stat`, `open` and cached `read`. Attributes
  also do not name their fileset, and a handover recalls none, so all files would pay. That was not built.
- **Test.** `tests/cases/snapshot_file_is_reported_writable.py`. `read_only_file_is_reported_writable.py` still fails.
