# K19: three limits of unions (partly open)

**Found** in the list of limits. None loses data or widens access.

- **A `chown` of one member locked all users out.** Root then owned the union. Any other owner would gain access that a member denies,
  so a `chown` from one user to another now changes the access class, which separates the member (`chown_of_member_locks_out_users`). Such a `chown`
  needs the topology leader. The same rule for a `chown` from root failed `directories_of_root_unite_although_a_merge_precedes_one_chown`: `tar` at two
  sites would leave suffixed directories. So a member of root still locks out the owner of another: `chown_of_root_member_locks_out_user` is expected to fail.
  No merge rule can fix that without breaking another. Take the state with both `mkdir`s, one `chown`, and private files of root in the other
  member. It is the end of this case, and also the middle of `tar` at two sites, where the second `chown` is still to come. If the state shows
  two directories, that `chown` must not unite them, because that would move files, so `tar` leaves a suffix. If it shows one, its single owner and
  mode either let the user read root's files, or lock the user out. The lockout loses and exposes nothing, is listed, and ends with one `chown`.
- **A directory can have a suffix between its `mkdir` and its `chmod 2775`.** Until the `chmod` arrives, it cannot be told from a
  directory that is meant to stay apart. It has no test.
- **A path walk can get `ENOENT` inside a member that another site renames.** The kernel holds that member between two lookups. It has no test.
