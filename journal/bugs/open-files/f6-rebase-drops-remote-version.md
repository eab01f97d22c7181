# A rebase dropped or blended another site's concurrent version

Found by a model tester.

- **Symptom.** One mount was rewriting a file. Another site saved its own content, and a second mount appended to that.
  After the first mount's `close`, no file had the other site's content.
- **Cause.** Any newer version of this site counted as a successor of the writer's base.
- **Fix.** A `Lineage` row records where the local versions stop forming one chain, and edits are rebased only on a
  descendant of their base by local writes. The client carries nothing, and a file that only one site writes has no row.
- **Cost.** One more row read for each commit, a new site-local row, and one more row deletion for each purge. A handle
  whose base is more than 64 forks old saves a concurrent version.
- **Test.** `remote_version_lost_by_rebase.py`, `client/tests/cluster/lineage.rs`.
