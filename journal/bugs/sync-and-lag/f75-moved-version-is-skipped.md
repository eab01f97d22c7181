# `sync` succeeded without the data of a version that had moved to another record

Found by a model tester.

**How it showed.** A renamed conflict copy was unreadable after `sync`, if two sites had written equal content, or if an
added site had imported it.

**Cause.** A fetch follows a version to its own copy inode only. An equal version moves under the other site's inode, and an
imported one names none. An entry also stopped counting as imported once a later write had joined it.

**Fix.** A plan includes the copy inodes of other origins' pending versions of the same file and size. An imported version
that has left its record is fetched if the source holds it. An entry counts as imported while its first item is.

**Cost.** An added site can fetch a version that was overwritten during its import.

**Tests.** `an_added_site_fetches_a_conflict_copy_whose_file_changes_during_the_import`,
`sync_waits_for_a_version_that_was_renamed_as_the_equal_one_of_another_site`; the cases `equal_version_skips_data`
and `added_site_never_fetches_copy`.
