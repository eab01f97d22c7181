# A file returned under a link that its writer had removed

Found by a model tester.

- **Symptom.** A file had links in a private and a public directory. Its owner removed the public one, and wrote to the file. Another site's racing delete brought it back in the public directory.
- **Cause.** For a save through a handle, the file took the name of the newest tombstone, also if the writer's site had merged that one long before. For a save that precedes the merge, a record keeps one tombstone for each site. If the other site removes both links, the public one last, the private name is in none.
- **Fix for a save that precedes the merge.** Until the removal of another link is stable, each write is followed by the new operation `RecordLiveLinks`, which stores the writer's links in its version. If the reviving unlink is of none of them, the file returns under the first. Versions without that operation merge and are encoded as before. Existing operations cannot express this: a new placement of the live link would undo a racing rename, and a tombstone that the writer emits loses to a newer one.
- **Fix for a save through a handle.** The merge that deletes a file stores the last name that it had at this site in the `RemoteUnlink` row. The revival uses that name, and the lease keeps its parent.
- **Cost.** Such a write has one more operation, and its version stores one link. A build that lacks the operation stops merging at it until it is upgraded, and cannot decode such a version.
- **Not changed.** If the newest unlink is a rename over one of several links, the file returns at that name, as before.
- **Replaced.** Writes no longer emit `RecordLiveLinks`. The merge [restricts the file](../../private-directories.md) instead.
- **Test.** `revival_uses_withdrawn_link`.
- **Test for a save through a handle.** `revival_uses_link_removed_by_third_site` and `a_file_does_not_return_under_a_link_that_its_site_has_removed`.
