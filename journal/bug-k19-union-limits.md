# K19: three limits of unions (partly open)

**Found** in the list of limits. None loses data or widens access.

- **A `chown` of one member locked all users out.** Root then owned the union. Any other owner would gain access that a member denies,
  so a `chown` from one user to another now changes the access class, which separates the member (`chown_of_member_locks_out_users`). Such a `chown`
  needs the topology leader. The same rule for a `chown` from root failed `directories_of_root_unite_although_a_merge_precedes_one_chown`: `tar` at two
  sites would leave suffixed directories. So a member of root still locks out the owner of another: `chown_of_root_member_locks_out_user` is expected to fail.
- **A directory can have a suffix between its `mkdir` and its `chmod 2775`.** Until the `chmod` arrives, it cannot be told from a
  directory that is meant to stay apart. It has no test.
- **A path walk can get `ENOENT` inside a member that another site renames.** The kernel holds that member between two lookups. It has no test.
