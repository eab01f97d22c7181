# F92: a conflict copy appeared out of its writer's reach

**Found by** a model tester. Two users wrote a shared hard link of a file, and the losing version appeared in its owner's private directory.

**Cause.** Copies are named after the first link.

**Fix.** Before a user's write to a file with links in several directories, the node finds the first link that the user can reach, and pins
those before it with newer ids. A write cannot name its link, because a handle has only an inode. After a second tester's finds, a link that needs
no owner's permissions is preferred, and a recently renamed link keeps its id, without which two racing renames both took effect.

**Cost.** Such a commit first asks the topology leader for ancestors, and reads their headers, for at most 300 ms.

**What remains.** Only the first eight links are searched, and none behind a rename that some site lacks. If no link is within reach of both writers, one of them cannot reach the copy.

**Tests.** `conflict_copy_beside_other_link`, `copy_skips_common_link`, `write_splits_renamed_link` and `copy_appears_beside_a_link_that_its_writer_can_reach`.
