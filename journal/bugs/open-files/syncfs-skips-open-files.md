# `syncfs` succeeds without saving open files

Found by a model tester.

- **Symptom.** A process wrote to an open file, and `syncfs` returned 0. The write was lost when its mount was killed before the periodic commit.
  On a local disk `syncfs`, `sync -f` and `sync` make it durable. P1 names only `fsync` and `close`, but `docs/limits.md` does not list the call as unsupported.
- **Cause.** The mount neither requested `FUSE_HAS_SYNCFS` nor implemented `Filesystem::syncfs`, so the kernel answered by itself.
- **Fix.** The mount requests the flag, and commits all files with edits.
- **Kernel limit.** The kernel offers the flag from ABI 7.47, and only to a mount with `CAP_SYS_ADMIN`. Other mounts cannot learn of the call: on
  6.1, the prototype of file delegations got no request, and `syncfs` did not wait for a dirty page of a stopped mount either.
- **Test.** `tests/cases/syncfs_skips_open_files.py`. It still fails on Linux 7.3.0, which does not offer the flag, so the handler has not run yet.
- **Rejected.** By the documentation of `fuser`, a `fuseblk` mount gets the call without the flag. It needs a block device, and has another type in fstab.
