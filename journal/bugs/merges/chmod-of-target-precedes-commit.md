# A chmod between a merge's search and its commit exposed a write

Found by a model reviewer, by reading. It came with the [filter for races of files](../../topology-waits.md#races-of-files), and was never released.

- **Symptom.** Site p writes `private/f`, while q moves it to `t/sub/f`. Both `private` and `t` have mode 700. During the merge, p runs `chmod 755 t`, which returns while `t/sub`
  is still empty. Then `t/sub/f` appears with mode 644 instead of 600.
- **Cause.** Step 1 dropped the race, because the target excluded as much as the source. But it had locked only the ancestors of the source.
- **Fix.** Step 1 drops the race of a file only if a source has no barrier at all. The others go through steps 2 and 3 again, which lock the headers above both directories.
- **Not chosen.** Step 1 could lock the ancestors of the target. It would then also have to discard its cached barriers after a `chmod` that it has waited for, and a widening leaves no `PathChange` row that tells it to.
- **Test.** `chmod_of_the_target_before_the_commit_of_a_merge_exposes_no_write` fails without the fix. `race_of_a_file_between_equal_barriers_reads_no_ownerships` required the
  faulty filter for a directory of mode 750. It is now `race_of_a_file_below_no_barrier_reads_no_ownerships`, with only its open directories. That change is not reviewed.
- **Limit.** By reading, the races of directories have had this window before, and still have it. The `chmod` then acts as if it had followed the merge, which
  [the rule](../../../docs/semantics.md) allows for a call that opens a directory.
