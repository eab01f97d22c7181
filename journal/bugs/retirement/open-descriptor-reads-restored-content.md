# A descriptor that is open during a retirement reads restored private content

Found by a model tester.

**Symptom.** The restored file has mode 600, but a user who had opened its public, lost version reads the earlier
content.

**Cause.** The retirement commits into the same inode, and a handle keeps its access.

**Fix.** Content that needs another owner, group or mode goes to a new inode, which takes the extended attributes and each link by a
rename. The lost inode first gets the name `NAME.lost-INODE`, and keeps it if a handle is open or a user has saved meanwhile. Without
that name, the later saves of an open writer would go to an unlinked file. This also ends a second bug: the owner was changed before
a commit that a racing write could refuse.

Rejected: restrict the old inode, wait until all survivors have merged that, and commit if none has a handle. A repeated run cannot
tell that the inode was restricted, and a paused mount has no lease.

**Cost.** About ten more calls for each such file, and a changed inode number. A retirement waits until each leader has led for 6 s.

**Tests.** The case `open_descriptor_reads_restored_content`; `restricted_content_takes_all_links_and_leaves_open_handles_their_inode`
and `restricted_content_leaves_a_concurrent_version_unchanged`.
