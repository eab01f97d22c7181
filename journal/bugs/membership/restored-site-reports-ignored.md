# Peers ignored the reports of a site that was restored without losing an operation

**Found by** a model tester, with `restored_site_reports_are_ignored`: their lag grew without bound, and they collected nothing.

**Cause.** The version of a report starts with the topology leader's term, which the restore had lowered.

**Fix.** A leader that gets its site's report back with a greater version continues above that. It first confirms its leadership, because a
deposed leader sees its successor's reports in the same way.

**Cost.** After such a restore, the reports of each new leader count about a second later.

**Test.** `peers_adopt_the_reports_of_a_site_whose_terms_have_gone_back`.
