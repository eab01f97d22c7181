# K19: three limits of unions (partly open)

**Found** in the list of limits. None loses data or widens access.

- **A `chown` of one member locked all users out.** Root then owned the union. Any other owner would gain access that a member denies,
  so a `chown` from one user to another now changes the access class, which separates the member (`chown_of_member_locks_out_users`). Such a `chown`
  needs the topology leader. The same rule for a `chown` from root failed `directories_of_root_unite_although_a_merge_precedes_one_chown`: `tar` at two
  sites would leave suffixed directories. So a member of root at first still locked out the owner of another.
  No merge rule can fix that without breaking another. Take the state with both `mkdir`s, one `chown`, and private files of root in the other
  member. It is the end of this case, and also the middle of `tar` at two sites, where the second `chown` is still to come. If the state shows
  two directories, that `chown` must not unite them, because that would move files, so `tar` leaves a suffix. If it shows one, its single owner and
  mode either let the user read root's files, or lock the user out. The suffix was chosen in the end,
  because it locks nobody out (`chown_of_root_member_locks_out_user`).
- **A `chgrp` of one member locked all users out too**, and so did a `chown` under a umask of 002. Both now separate the member. Giving its class an
  owner would have been enough for that, but two users who each run `mkdir out; chgrp team out` would have got two directories. Comparing the changed
  group with the original one would have regrouped stored records. So the class carries a mark that earlier formats lack, and that comparisons ignore
  (`chgrp_of_some_members_locks_out_nobody`).
- **A directory can have a suffix between its `mkdir` and its `chmod 2775`.** Until the `chmod` arrives, it cannot be told from a
  directory that is meant to stay apart. It has no test.
- **A path walk can get `ENOENT` inside a member that another site renames.** The kernel holds that member between two lookups.
  The library now repeats a walk until two consecutive ones miss the name in the same directory
  (`path_resolves_while_another_site_renames_the_member_that_it_passes`). A mount is still open. It could answer the first miss with `ESTALE`,
  but the kernel discards that answer to a revalidation, and asks again. The mount cannot tell that second lookup from the repetition of a call
  in a working directory, which must get `ENOENT`. It would need to know whether the kernel has a dentry for the name.
