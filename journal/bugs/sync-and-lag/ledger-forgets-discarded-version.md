# A discard was not recorded if the ledger lacked its version

Found by a model tester.

- **Symptom.** After `sync` and the loss of the site, only the fragment of a rewrite remained.
- **Cause.** The ledger matched a truncation or an unlink to a pending version of the same inode. It had none after a skip in a long backlog or a failover, or for a resolved conflict.
- **Fix.** The operation names its version and manifest. It counts as missing unless this leader has fetched it.
- **Cost.** One manifest in each unlink, truncation and rewrite of a file with chunks.
- **Test.** The cases `long_backlog_forgets_predecessor` and `rewrite_of_resolved_conflict_leaves_fragment`, and `a_named_discard_is_needed_unless_the_site_has_fetched_its_version`.
