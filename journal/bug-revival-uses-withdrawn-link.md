# A file returned under a link that its writer had removed

Found by a model tester.

- **Symptom.** A file had links in a private and a public directory. Its owner removed the public one, and wrote to the file. Another site's racing delete brought it back in the public directory.
- **Cause.** For a save through a handle, the file took the name of the newest tombstone, also if that was the writer's own. For a save that precedes the merge, a record keeps one tombstone for each site. If the other site removes both links, the public one last, the private name is in none.
- **Fix.** A save through a handle takes the name that the other site has removed, as that was the last one here. The case in which the other site removes both links is open. No existing operation can express the right result: a new placement of the live link would undo a racing rename, and a tombstone that the writer emits loses to a newer one. It needs a write that carries a live link, and a merge rule for it in the record, `fsck` and the model. That has not been built. Also open: if two other sites have each removed a link, a save through a handle takes the newer removal by the clock, and not the one that was merged last, which no row records.
- **Cost.** None.
- **Test.** `a_file_does_not_return_under_a_link_that_its_site_has_removed`. The cases `revival_uses_withdrawn_link` and `revival_uses_link_removed_by_third_site` are expected to fail.
