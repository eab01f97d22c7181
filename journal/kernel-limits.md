# Wrong answers that a FUSE mount cannot prevent

## Problem

Eight cases failed with [delegations](open-file-layer.md). Each got a real attempt. This entry says what that did, and where no fix
remains. The *probes* are those of [`experiments/kernel-limits`](../experiments/kernel-limits), a FUSE server without any code of the product.
Timings are from a debug build on a busy machine.

## `syncfs` skips open files

Case: `syncfs_skips_open_files`. The mount commits all files when it gets the request, but this kernel sends none.

| Attempt | Result |
|---|---|
| Ask for `FUSE_HAS_SYNCFS` | It is in the product. It needs protocol 7.47, and Linux 7.3 has 7.46. The probe gets no request. |
| Keep a dirty page in a hidden file, and commit before answering its write-back | `syncfs` starts the write-back, but does not wait for it. It returned after 0.00 s beside a write-back of 1 s. |
| Mount as `fuseblk`, on a loop device | **The probe gets the request on 7.3**, but not on the older kernels of `results.txt`. |
| Commit each `write` before it returns, as with `O_DSYNC` | It works everywhere. A write of 4 KiB took 1.3 to 1.6 ms instead of 43 to 93 µs, and others would see each partial rewrite. |

`fuseblk` was first rejected, because fstab entries rely on the source `pandofs:SITE`. It is now used, and the case passes.

- **Source.** The mount table shows the path of the device as it was passed. So a thread passes the relative path `pandofs:SITE`, a symbolic link in a
  temporary directory. `mount --all` then recognizes the fstab entry. The type, `fuseblk.pandofs`, cannot be chosen.
- **Device.** It is backed by an empty memfd, and has `LO_FLAGS_AUTOCLEAR`. After a crash, it is released with the dead mount.
- **Only where it helps.** The mount reads the protocol version from the `INIT` of a file system that it creates with `fsopen` and never attaches.
  From 7.47, before Linux 6.18, if it is read-only, or without a loop device, it keeps the plain type. The bound of 6.18 is recalled from the kernel's history,
  and only 5.10, 6.1 and 7.3 were probed. A kernel with 7.47 was not available.
- **Traps.** The last unmount of this type waits for a reply to `DESTROY`, and the read-ahead setting is under another name in `/sys/class/bdi`.

`block_mount_follows_fstab` checks these. The limit remains for all other mounts.

## Squashed root passes `access`, and can watch

Case: `squashed_root_cannot_watch_outside_pid_namespace`. The kernel decides these
calls alone, and lets root pass. `squashed_root_passes_directory_access` passes, because the mount reads the caller's system call from `/proc`.

So does `squashed_root_of_32_bit_program_is_checked`. The table of numbers follows the caller's ELF class. That comes from `/proc/PID/auxv`, since
`/proc/PID/exe` can be a file of the mount, and is read only if the stack pointer fits into 32 bits. The i386 table is tested; those for x32 and ARM are not.

| Attempt | Result |
|---|---|
| Refuse the request for the attributes | `stat`, `access`, `inotify_add_watch` and a path walk through the directory send the same `GETATTR`. Only `/proc` tells them apart, the last one [by the kernel stack](bugs/names-and-permissions/squashed-root-watches-searchable-directory.md). For an unknown thread, a refusal also denies the permitted calls. |
| Require read permission of an unknown thread, as a [review](review-of-replaced-tests.md#bugs-that-were-called-unfixable) has suggested | Built, and removed. The case passes, as do the 12 others of squashed root. But five of seven permitted commands then fail: `ls -l` beside a private file, an append to a file of mode 622, running a program of mode 711, `chmod` of the caller's own file of mode 200, and `test -e`, which reports an existing file as absent. That would affect every container whose mount runs in another PID namespace. |
| Give the inode an unmapped group, for which root has no override | Not built. The kernel then refuses every write to it, for all users. |
| Mount without `default_permissions` | `access` then sends a request, but `inotify_add_watch` sends none, and succeeds for every user. |

## A writer or a program keeps its mount's readers on its version

Cases: `idle_editor_freezes_readers` and `running_program_freezes_readers`. Handles that were opened through one kernel inode have one size and one page
cache, and FUSE cannot move a handle to another inode. In the probe, the reader's and the editor's `fstat` send the same request, without a
handle. After the reader has got the new version, the editor's mapping shows it without any request. So one of the two must get the wrong version.

| Attempt | Result |
|---|---|
| Let a reader move all handles, unless one has last written without a lock | The case passes. The editor's save then fails with `ESTALE` in `old_writer_drops_stores_of_new_mapping`, `old_writer_reverts_locked_handle` and `moved_writer_keeps_its_version`, which pass without it. Its reads also change version in the middle of its work. |
| Let a running program follow the new version | The case passes. The program dies of `SIGBUS`, in the probe and in `running_program_is_overwritten`. |
| Give a program and a reader separate kernel inodes | The name has one inode at a time. In the probe, `/proc/PID/exe` shows the program as deleted once the name has another, so each `cat` of a running program would do that. |
| Refuse the write with `ETXTBSY` | Not built. It cannot cover the write of another site. |

The mount keeps the save and the program. That limit now covers only `fstat`, mappings and `sendfile`: [a `read` names its handle](readers-beside-writers.md).

## A lease outlasts a stopped mount or a stopped clock

Cases: `frozen_mount_keeps_old_attributes` and `suspended_mount_keeps_old_name`.

The kernel takes only relative timeouts, and starts one when the calling thread runs again. In the probe, attributes with a timeout of 0.1 s were
still used 0.7 s after the reply. A running mount [detects that](bugs/names-and-permissions/k17-late-reply-outlasts-lease.md), and a
stopped one cannot. A mount whose clocks and packets have stopped cannot tell that from an instant in which nothing has changed.

| Attempt | Result |
|---|---|
| Cache nothing, as with `--no-cache` | Both cases pass. A `stat` of a path with three names took 1.6 to 1.7 ms instead of 6 µs. |
| Let a writer wait until every mount has confirmed a recall | Not built. One dead mount would block the writers of its site for good. |
| Let a second process expire the attributes | **Built.** `stopped_mount_keeps_old_attributes` and `stopped_mount_keeps_old_name` pass, and fail at the first trial without it. If both processes are stopped, the first trial fails again. |
| Read `CLOCK_BOOTTIME` too | Not built. It would pass `suspended_mount_keeps_old_name` only because its mock leaves that clock running, which a paused virtual machine does not. |

The second process, the *watchdog*, costs a grant two stores to shared memory. These choices were made by reasoning, not by trial:

- It takes the connection with `pidfd_getfd` only while it acts. If it kept it, the connection would outlive a killed mount for a moment, and calls would get
  `ECONNABORTED` in place of `ENOTCONN`. So it does not cover a killed mount.
- It acts only if the mount's state is "stopped", so that a loaded host gets no further requests.
- For a name, it expires the attributes of the directory. The kernel starts a name's timeout whatever was notified before, and `FUSE_NOTIFY_INC_EPOCH` would drop
  all names, with their bind mounts. The mount raises its barrier before it serves the first request after the stop.

No mount that lets the kernel cache can fix the rest. Take a reply with a timeout above zero, and stop every process of the mount before the reply is applied. The probes `late_reply` and
`stopped_server` show that the kernel then serves a later call without a request, however old the reply is. The nodes cannot tell that mount from a dead one. So
either a dead mount blocks writers for good, or the later call gets an old answer. With stopped clocks, the same holds for the mount's own cache.
A host that is often paused can choose `--no-cache`.

## `fchmod` of a new owner after a pause

Case: `resumed_mount_refuses_fchmod_of_new_owner`. With `default_permissions`, the kernel judges `fchmod` by its cached owner and sends no request, even if the attributes have expired.
Only a reply changes that owner, and a stopped mount sends none. So the `chown` would have to wait for a stopped mount without a limit, or the mount would have to give up
`default_permissions`, which lets every user watch every file. This is by reasoning, and neither was built.

## The offset after an append

Case: `append_offset_misses_unsaved_append`. The kernel reads its own size before it sends the request, and sets the offset to that size plus the count of the reply.
The count cannot exceed the length, and `lseek(SEEK_CUR)` sends no request. So two appends that overlap on two mounts always get offsets from the same size, and one is wrong.
So no fix in the mount is complete. None of these was built.

| Attempt | Result |
|---|---|
| Make the kernel repeat the call | It refuses `ERESTARTSYS` in a reply. `EINTR` or a count of 0 would fail most programs that share a log. |
| Correct the offset through `pidfd_getfd` | The kernel stores it after the reply, and the program's next call can come first. |
| Commit each append while another mount can append | It would fix the case, but harm appends that overlap, as measured below. The holder does not know of such a mount, so it needs a new recall at each `open` with `O_APPEND`, and a way to end that mode. |
| Commit each append after a handover | A third mount that gets a free delegation still misses the first one's handle. |

`O_DSYNC` commits each append, so it shows what that mode would do. Two mounts appended 200 records each, in three runs of a debug build on a busy machine.
A local directory had no wrong offset.

| Appends | Wrong offsets of 400 | With `O_DSYNC` | Time | With `O_DSYNC` |
|---|---|---|---|---|
| In turns, as in the case | 399 | 0 | 1.4 to 2.0 s | 1.9 to 2.2 s |
| Both at once | 1 to 11 | 392 to 396 | 0.015 to 0.05 s | 1.7 to 2.3 s |

The mounts then alternate, and nearly every append starts before the other's commit. That mode would pass the case, and give a busy log more wrong offsets.
