# An added site waited for a hidden version that was lost

Found by a model tester.

**Symptom.** `sync` timed out after `site retire` and `site add`.

**Cause.** Hidden versions were optional only in the log of a retired site. Imported rows are in that of their source.

**Fix.** They are also optional if their writer is retired.

**Cost.** None.

**Test.** The case `hidden_lost_version_blocks_added_site`.
