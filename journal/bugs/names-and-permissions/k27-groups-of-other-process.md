# A process got the groups of another one

A documented limit, first reproduced by a model developer.

- **Symptom.** With `--squash-root`, a root process without a group read a file of that group after one with it had.
- **Cause.** Lookups and opens for reading first tried the credentials that were last read for the same uid and gid. That relied on
  the kernel's check, which root passes.
- **Fix.** The mount remembers only that a user has needed more than the primary credentials, and then reads the caller's own.
- **Cost.** One read of `/proc` for each such request of those users.
- **Test.** `tests/cases/groups_of_other_process_apply.py`.
