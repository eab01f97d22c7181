# An interrupted retirement freed the content for `/lost+found-SITE`

Found by a model tester.

**Symptom.** If users had deleted all unreadable files and `site retire` was killed, `status` had no problem, and a
later run saved nothing.

**Cause.** A retirement counted as finished once the site was complete through the cut, which started the 30 s of
retention.

**Fix.** A third stored phase ends only when the command has saved that content. The release and `status` require it.

**Cost.** A new value in a stored field. Retirements of earlier releases count as recovered.

**Test.** The case `interrupted_retire_loses_predecessor`.
