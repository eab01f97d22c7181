# A full site frees a deleted file that a retirement would save (open)

Found by a model tester, as the rest of F73.

**Symptom.** The origin runs `gzip input`, and the other site has no space for the result. If the origin is lost a minute later, `/lost+found-SITE` lacks `input`.

**Cause.** After 30 s, a full site keeps only the earlier content of the names that can be incomplete.

**Not fixed.** No change was tried, for this reason. `gzip input` sends the same operations as saving one file, and then deleting another to make
room for it. A site that keeps the deleted file until the new one has arrived never gets that room, so none of the origin's later data would reach it
either. With room for only one of the two, any order of steps has a time at which the site holds neither.

**Test.** `full_site_frees_deleted_input`, an expected failure.
