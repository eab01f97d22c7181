# `sync --to` waited for a third site

Found by a model tester.

**How it showed.** It timed out although the target could read the origin's last version.

**Cause.** That version was inline, so the plan did not see it, and took a third site's racing version for the replacement.

**Fix.** A later version of the same origin counts whether or not it has chunks.

**Cost.** None.

**Tests.** `sync_does_not_wait_for_the_racing_version_of_a_third_site`; the case `sync_waits_for_third_site`.
