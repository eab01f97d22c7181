# A `chown` of a public directory gave its new owner a private write

**Found by** a model tester. One site ran `chown` or `chgrp` on a directory with mode 755. Another ran `chmod 700` or `chmod 750`, and wrote there. The merge kept the new owner or group and the private mode, and did not restrict the file.

**Cause.** A call was [an opening](../../opened-directories.md) only if it admitted further users at its own site.

**Fix.** Every change of a directory's owner or group counts. The concurrent mode then replaces the former access, as for concurrent openings.
Only the first unobserved change gave that access, so a second one could supersede the private mode and hide it. The access before each later change now counts too, if another site's unstable call gave it.

A model tester then put a `chmod 775` before the `chown`. The private mode counted as possibly overruled, and the view fell back to the public one (`earlier_chmod_hides_race_with_chown`).
A concurrent assignment that the writer has now always adds its barrier. Only the removal of the former access needs certainty.

**Cost.** A `chown` or `chgrp` of a public directory is a transaction with the topology shard, and the merges of the next round trip check their writes. Not measured.

**Tests.** `chown_of_public_directory_exposes_private_write` and `second_change_of_access_does_not_hide_the_private_mode_that_it_supersedes`.
