# A name outlasted its lease in the kernel (partly open)

A documented limit, first reproduced by a model developer.

- **Symptom.** A process with the idle scheduling policy looked up a file on a busy processor. Another mount renamed the file, and
  a normal process then found the old name: 3 of 3 runs, at the first trial.
- **Cause.** The kernel starts the timeout of a reply when its thread runs again. The mount forgot the name 500 ms after the reply's
  nominal timeout.
- **Fix.** The mount samples `/proc` for a thread that sends no further request. If it is runnable and uses no processor time, its
  attributes are expired, and its name is watched. If the lease of that name ends, path walks through its directory wait until
  the thread has run and the timeout has elapsed.
- **Cost.** A few reads of `/proc` for each thread that stops calling the mount. A starved thread can delay the other processes
  of its mount, if its last name changes or loses its lease.
- **Other PID namespaces.** Their threads cannot be sampled, so they get no timeouts. A mount in a container therefore serves the
  processes outside at the cost below.
- **Open.** A mount that is stopped together with its [watchdog](../../kernel-limits.md#a-lease-outlasts-a-stopped-mount-or-a-stopped-clock), or whose clock is, can do none of this, and the kernel takes no absolute deadline. Giving no timeouts
  to any thread was tried, and made the case of a stopped mount pass. In three alternating runs of a debug build on a loaded machine, five
  `git status` then took 6.0 to 6.2 s instead of 0.46 to 0.64 s, five `grep -r` 4.7 to 5.4 s instead of 1.2 s, `git add` 12 s instead of 6 s,
  and a repeated `stat` 1.2 ms instead of 3 µs. It was not kept, for that cost and because a paused virtual machine would still use the
  mount's own cache. `--no-cache` covers both.
- **Test.** `starved_lookup_keeps_old_name.py`, `late_reply_outside_pid_namespace.py` and `threads_of_another_pid_namespace_get_no_timeout`.
  `frozen_mount_keeps_old_attributes.py` is expected to fail. So is `suspended_mount_keeps_old_name.py`, in which a model tester stops both clocks
  of the mount's process. Stopping only the monotonic one gave no old name.
