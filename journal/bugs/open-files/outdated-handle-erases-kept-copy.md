# An outdated handle erased the version in a kept conflict copy

**Found by** a model tester. A reader had moved an editor's handle to another site's version. That version became a conflict copy, and a user kept it
and removed the file. The editor's next save replaced it at every site, with no conflict copy.

**Cause.** A record's first version has no inode for a conflict copy, so every write supersedes it. That assumes that each writer has seen it. A handle
that follows its file into a pinned copy has not.

**Fix.** If a commit does not replace that first version, its transaction first writes the same content again, with an inode for a conflict copy. Both are
ordinary writes, so no merge rule changes. A rule that keeps the version in place was rejected: concurrent pins would have to agree on the inode.

**Cost.** The new conflict copy is named after the site of the commit, not that of its bytes. If the commit is on an older base, it starts a lineage without
ancestors, so a second outdated writer on that base gets a conflict copy of its own.

**Tests.** `outdated_handle_erases_kept_copy` and `an_outdated_handle_keeps_the_first_version_of_a_kept_copy`.
