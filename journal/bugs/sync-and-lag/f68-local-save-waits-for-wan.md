# Saving a local file waited for the WAN

Found by a model tester.

**How it showed.** While other jobs appended to logs in transit, the save of a new file of 100 kB blocked for up to 43 s and
failed.

**Cause.** After each collection epoch a commit confirms its chunks again. It took the transfer budget and a page slot before
it probed, so it queued behind commits that needed another site.

**Fix.** A commit probes under a budget of its own, and takes the transfer budget or a page slot only for chunks that no
local node holds.

**Cost.** One more round of probes for a commit that lacks chunks.

**Tests.** `a_commit_of_local_chunks_does_not_wait_for_commits_that_need_another_site`; the case `local_save_waits_for_wan`.
