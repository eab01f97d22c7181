# A full origin freed the version for which `sync` waited

Found by a model tester.

**Symptom.** `sync` succeeded without a version that was truncated after its start. Barriers failed in the same way.

**Cause.** A site whose disks are full or filling did not count its own log as a reference.

**Fix.** It keeps the versions that were current at the awaited position and the barrier of each other site.

**Cost.** One more scan of the log in such a round. Deleting those files frees no space until they have arrived, or the `sync` has ended.

**Test.** `a_full_origin_keeps_the_version_that_sync_waits_for`.
