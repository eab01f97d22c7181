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
- **Unknown calls.** `/proc` does not show the call of io_uring or of a thread in another PID namespace, and 32-bit calls have other numbers.
  Such a request for a FIFO or a socket is taken for an `open` or a `connect`, so a `stat` fails too.
- **Directories.** The kernel sends the same request for a directory that a path passes as for one at which it ends. If root may not search it,
  `access` and `inotify_add_watch` must fail in both cases, so the mount fails the request. The attributes of such a directory therefore
  have no timeout on a squashed mount. Its names already had none, so a walk through it takes two requests instead of one.
- **Kernel limit.** For a directory that root may search, the two cases have different answers. Without `default_permissions` the kernel would send
  `ACCESS`, but in the prototype of file delegations any user could then open any FIFO. For an unknown call, `access` on a file looks like `stat`.
- **Test.** `squashed_root_links_only_files_that_it_can_write`, and the cases `squashed_root_*`.
