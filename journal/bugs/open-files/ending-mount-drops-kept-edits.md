# A mount dropped its kept edits when it ended

A known limit of [kept edits](../../kept-edits.md).

- **Symptom.** A script wrote its output on full disks, and exited with status 0. SIGTERM or `umount --lazy` then dropped that output. In an outage, a plain `umount` right after `munmap` dropped the stores.
- **Cause.** The process made one last attempt, and exited. `EBUSY` needs a commit that has already failed, and the kernel asks no file system before an unmount.
- **Fix.** The process stays until its edits and conflict copies are saved. A further SIGTERM or SIGINT ends it.
- **Cost.** It keeps its delegations meanwhile, and the locks of [open handles](aborted-mount-keeps-locks.md). A shutdown, or `dev down`, waits until it kills the process.
- **What remains.** The edits are in memory, so SIGKILL drops them. A journal on the client's disk would be a new format, with its own recovery.
- **Test.** `tests/cases/terminated_mount_drops_kept_edits.py`, `tests/cases/unmount_in_outage_drops_stores.py`.
