# A full site freed a deleted file that a retirement would save (partly open)

Found by a model tester, as the rest of F73.

**Symptom.** The origin runs `gzip input`, and the other site has no space for the result. If the origin is lost a minute later, `/lost+found-SITE` lacks `input`.

**Cause.** After 30 s, a full site kept only the earlier content of the names that can be incomplete, even if it stayed full without the rest.

**Fix.** It frees the rest only if that can make room for all data that it lacks. It compares an upper bound of the former with a lower bound of the latter. A site
whose live files fit could [still stay full](full-site-keeps-superseded-versions.md).

**Cost.** A round of a full site probes the chunks of its incomplete files. Deletions at other sites free nothing at a site whose live files do not fit.

**Open.** With room for only one of the two files, the site holds neither during the transfer. `gzip input` sends the same operations as saving one file, and then
deleting another to make room for it. A site that kept the deleted file until the new one had arrived would never get that room. So with one survivor, no rule
keeps either file at all times and also lets the site catch up. With several, they could take turns, which was not tried.

**Tests.** `a_full_site_frees_a_deleted_file_only_if_that_makes_room`; the case `full_site_frees_deleted_input`. `full_site_frees_input_for_its_successor` is an expected failure.
