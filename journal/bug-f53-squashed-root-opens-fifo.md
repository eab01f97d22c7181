# Squashed root linked a private file, and opens a private FIFO (partly open)

Found by a model tester.

- **Symptom.** On a mount with `--squash-root`, root could link another user's file of mode 0600, open such a FIFO, and pass
  `access`.
- **Cause.** The kernel makes these checks, and does not know of the squash.
- **Fix.** The node applies the rule of `fs.protected_hardlinks` to squashed root. The other two remain, because the kernel
  sends no request for them: on Linux 7.3 both succeeded within 0.1 ms while the mount was stopped with `SIGSTOP`. The mount sees
  only the lookup, which `stat` and `unlink` need too.
- **Cost.** None.
- **Test.** `squashed_root_links_only_files_that_it_can_write`. `tests/cases/squashed_root_opens_fifo.py` still fails.
