# Restarted rewrites outlasted the only whole version

Found by a model tester.

- **Symptom.** After the loss of the site, only a fragment remained of a synced file. The fragments were larger, had another owner, were in a recreated directory or on another shard.
- **Cause.** The site recognized a rewrite by its size, its owner, the inode of its directory and its shard.
- **Fix.** A discarded version stays while any [write activity](../../write-activities.md) lasts that began within 30 s of it.
- **Cost.** Space and lag: see that decision.
- **Test.** The cases that the decision lists, and the tests `a_discarded_version_stays_*`. `a_deleted_version_is_needed_if_any_user_creates_a_file_within_the_window` replaces a test that expected no fetch for another user.
