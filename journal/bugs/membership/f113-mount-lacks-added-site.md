# F113: a mount did not know an added site

Found by a model tester.

**Symptom.** After `site add`, `incomplete list` omitted files or crashed an older mount, and `sync PATH` did not wait
for the new site.

**Cause.** Both used the sites of the cluster file that the mount had loaded at its start.

**Fix.** The mount asks its own site for the names of all sites. For a site whose address it lacks, it reads the
position that its own site has last heard.

**Cost.** One more request for each command. The reply to `GetPositions` has the names.

**Test.** The cases `incomplete_after_site_add` and `sync_omits_added_site`.
