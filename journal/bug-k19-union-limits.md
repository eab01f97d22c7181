# K19: three limits of unions (open)

**Found** in the list of limits. None loses data or widens access, and no fix was attempted.

- **A `chown` of one member can lock all users out.** Root then owns the union. Any other owner would gain access that a member denies,
  so a fix has to separate the member instead. `chown_of_member_locks_out_users` shows it, and is expected to fail.
- **A directory can have a suffix between its `mkdir` and its `chmod 2775`.** Until the `chmod` arrives, it cannot be told from a
  directory that is meant to stay apart. It has no test.
- **A path walk can get `ENOENT` inside a member that another site renames.** The kernel holds that member between two lookups. It has no test.
