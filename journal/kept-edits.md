# Edits that outlive their last handle

## Problem

Edits were discarded when their last writable handle ended with an error. Nobody sees the error of an exit, a `munmap` or a shell's
`dup2`, so [jobs went on without their output](bugs/open-files/outage-drops-output.md). The discard had one reason: a late commit once
[replaced a newer save](bugs/open-files/f11-read-commits-refused-edit.md). Since delegations have epochs, it no longer can.

## Options

Only the chosen one was built, so the verdicts are arguments.

| Option | Verdict |
|---|---|
| Discard, and fail the inode's next `fsync` or rename once, as the kernel's `errseq` does | The output is still lost, and a marker names another inode. |
| Keep the edits only after an outage | The same shell script loses its output on full disks. |
| Keep them always, and let them delay their user like any stalled file | One file on a full disk would fail all changes of root, for any time, with no open handle that points to it. |
| **Keep them always. After an error other than an outage, they delay only their job, and yield to another mount's writer** | Chosen. |

A job is a session, because that is what a shell, its pipelines and a service share, and `getsid` needs no permission.

The error of a `close` does not count as reported, because the mount cannot tell whether the caller looks at it. That of a `write` or an `fsync` does,
unless its caller has been killed. An overwrite whose `close` call has failed [becomes a conflict copy](bugs/open-files/failed-overwrite-is-saved-late.md).

## What remains

A stalled file delays another user only [within its job](bugs/open-files/marker-of-other-user-precedes-stalled-edit.md), and only if that user may read it. Other markers can precede it.

A dropped edit fails one change of its job, not all: no later event could end the failures, and a login would stay unusable. So a
script that ignores that error goes on. Kept edits are in memory, and end if the mount's process is [killed](bugs/open-files/ending-mount-drops-kept-edits.md).
