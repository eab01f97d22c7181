# A symbolic link of a user redirected a command of root

**Found by** a model tester, with `merge_moves_files_of_other_user` and `restore_follows_link_into_other_tree`.

**Symptom.** `conflicts resolve --merge` moved, and `restore` reverted, the private files of another user.

**Cause.** The first resolved whole paths for each rename. The second followed the links of the live tree, also for the source.

**Fix.** `pandofs/src/resolved_path.rs` resolves an argument once. Root follows a link of a user only to a file of that user. `conflicts resolve` works
relative to descriptors, and `restore` checks that the snapshot has each followed link.

**Cost.** `conflicts resolve` needs `/proc`, and two descriptors for each level of a merge. Root must give the resolved path for some harmless links.

**Test.** The cases, and the unit test of the resolution.
