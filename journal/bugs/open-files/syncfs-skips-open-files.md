# `syncfs` succeeds without saving open files

Found by a model tester.

- **Symptom.** A process wrote to an open file, and `syncfs` returned 0. The write was lost when its mount was killed before the periodic commit.
  On a local disk `syncfs`, `sync -f` and `sync` make it durable. P1 names only `fsync` and `close`, but `docs/limits.md` does not list the call as unsupported.
- **Cause.** The mount neither requests `FUSE_HAS_SYNCFS` nor implements `Filesystem::syncfs`, so the kernel answers by itself.
- **Open.** No fix has been tried. `fuser` 0.23 has both, and the handler could commit all files with edits. By its documentation, the kernel offers the flag
  from ABI 7.47, and only to a mount with `CAP_SYS_ADMIN`. Other mounts cannot learn of the call.
- **Test.** `tests/cases/syncfs_skips_open_files.py`.
