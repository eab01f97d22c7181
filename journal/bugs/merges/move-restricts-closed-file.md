# A move restricted a file that was saved and closed (open)

Found by a model tester.

- **Symptom.** A site wrote, synced and closed files in a directory of mode 700, and created a marker for each. Another site moved each out when it saw the marker.
  7 and 8 of 10 got mode 600. If the writer's mount was killed within 1 s of the `close`, so did a file that was moved 40 s later.
- **Cause.** A merge takes a delegation that is not idle for [unsaved edits](../../private-directories.md#edits-that-are-not-yet-saved). Only the commit of a `close` marked it idle or returned it.
  With nothing left to save there was no commit, and the mount returned the delegation after 1 s.
- **A fix that was undone.** In 2e3b4db2, the release of the last writable handle committed the idle mark, in the background, and an `open` for writing cleared it. The case passed 20 runs.
  But each file of a copy then took three commits in place of two, which failed `call_counts` and `tool_counts`. Seed 98 of the simulator's open files also failed with it, for an untraced reason. Without it, seeds 0 to 1099 pass.
- **Its cost.** One log write for each such `close`. These are the medians of 300 calls in three runs, with debug builds on a busy machine and disks in memory:

  | Loop | Before | After |
  |---|---|---|
  | Create an empty file | 1.8 to 2.1 ms | 2.1 to 3.1 ms |
  | Open, append, `fsync`, close | 2.3 to 2.6 ms | 3.3 to 3.8 ms |
  | Open with `O_RDWR`, close | 0.6 to 0.7 ms | 1.4 to 1.7 ms |

- **Rejected, by reading.** A return instead of the mark costs a second log write at the next `open`. A recall by the merge lets a silent mount delay all merges, and a killed one cannot answer.
- **Left to try.** Commit the mark only if the `close` itself has committed nothing. Even with the mark, a file is restricted if its mount dies before that commit, or if it is open for writing without a write.
  The leader cannot tell such a handle from one with edits (`move_restricts_unwritten_open_file`). Not tried: an idle mark until the first edit, which would cost that edit a round trip.
- **Test.** `tests/cases/closed_file_is_restricted_by_move.py` is expected to fail.
