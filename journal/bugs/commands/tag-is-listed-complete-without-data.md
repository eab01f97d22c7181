# A tag was listed as complete without its data

**Found by** a model tester, with `tag_is_listed_complete_without_data`.

**Symptom.** After the deletion of a tag of the same name, the deleting site counted as complete.

**Cause.** The origin of the newest placement stood for the creating site, and fixing the conflict name is a placement.

**Fix.** The version of the record gives the creating site.

**Cost.** None.

**Test.** The case.
