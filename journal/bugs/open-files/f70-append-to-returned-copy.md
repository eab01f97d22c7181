# An append was acknowledged without the file's earlier data

Found by a model tester.

**How it showed.** A conflict copy returned to the site that had written and freed it. An append there was saved at once, and
the file was empty after the loss of the other site.

**Cause.** A client trusts a base that its own site wrote, unless it is a copy. A pinned copy has no `copy_inode`, so it did
not count as one. The lag subtracted such a version twice for the same reason.

**Fix.** Both checks also look at the record's `materialized` timestamps.

**Cost.** The append waits for the data.

**Tests.** `an_append_to_a_version_that_has_returned_from_another_site_waits_for_its_data`; the case
`append_to_returned_copy_is_lost`.
