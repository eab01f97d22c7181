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
- **Open.** A mount that is stopped, or whose clock is, can do none of this, and the kernel takes no absolute deadline. Nor can the
  threads outside its PID namespace be sampled. Only `--no-cache` covers those.
- **Test.** `tests/cases/starved_lookup_keeps_old_name.py`.
