# F92: a conflict copy appeared out of its writer's reach

**Found by** a model tester. Two users wrote a shared hard link of a file, and the losing version appeared in its owner's private directory.

**Cause.** Copies are named after the first link.

**Fix.** Before a user's write to a file with links in several directories, the node finds the first link that the user can reach, and pins
those before it with newer ids. A write cannot name its link, because a handle has only an inode. After a second tester's finds, a link that needs
no owner's permissions is preferred, and a recently renamed link keeps its id, without which two racing renames both took effect.

**Cost.** Such a commit first asks the topology leader for ancestors, and reads their headers.

**Second fix.** Reordering served only one writer, searched only eight links, and none behind a recent rename. Each site now records its own
preferred link in the record, and the copies of its versions appear beside that. No link changes its id. A record with a preference and
several versions keeps all its links in one row, because the names of its copies depend on them.

**Third fix.** The write went ahead if the search took over 300 ms, as during an election, and its copy then appeared beside the site's previous
choice. That timeout now ends only the search for a link that all users can reach. The search for one that the writer can reach
must finish, so the write waits for those shards like any call that needs them.

Two writers of one site who share no link get the link of the later one. That is right, because its version replaces the other's.

**Tests.** `conflict_copy_beside_other_link`, `copy_skips_common_link`, `write_splits_renamed_link`, `copy_is_within_reach_of_a_writer_whose_search_outlasts_an_election`,
`each_copy_is_within_reach_of_its_writer_although_the_writers_share_no_link` and `copy_appears_beside_a_link_that_its_writer_can_reach`.
