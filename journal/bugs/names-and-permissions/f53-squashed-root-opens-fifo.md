# Squashed root linked a private file, and opened a private FIFO (partly open)

Found by a model tester.

- **Symptom.** On a mount with `--squash-root`, root could link another user's file of mode 0600, open such a FIFO, connect to such a
  socket, add an `inotify` watch, and pass `access`.
- **Cause.** The kernel makes these checks, and does not know of the squash.
- **Fix.** The node applies the rule of `fs.protected_hardlinks` to squashed root. The rest was first thought impossible, because the
  calls succeeded while the mount was stopped. That held only for cached attributes. Such a mount now gives a timeout only to those
  of directories and symlinks, so the kernel asks before each check. The mount reads root's system call from `/proc`, and fails that request.
- **Cost.** On such a mount, each `stat` and `open` of a file takes one more request, for all users. In three alternating runs of a debug
  build on a loaded machine, five `git status` took 1.4 to 2.1 s instead of 0.45 to 0.56 s, five `grep -r` 3.7 to 4.5 s instead of
  1.2 to 1.5 s, and a repeated `stat` 100 µs instead of 3 µs.
- **Open.** The kernel sends the same request for a directory that a path passes as for one at which it ends, so `access` and
  `inotify` still succeed on directories. `/proc` does not show the call of io_uring or of a thread in another PID namespace, and the
  numbers of 32-bit calls are not recognized.
- **Test.** `squashed_root_links_only_files_that_it_can_write`, `squashed_root_opens_fifo.py` and `squashed_root_connects_to_socket.py`.
  `squashed_root_passes_directory_access.py` is expected to fail.

A model tester showed two limits with `squashed_root_outside_pid_namespace` and `squashed_root_opens_fifo_through_ring`, which are expected to fail.
