# A rewrite that paused with its file open lost the old version

Found by a model tester.

- **Symptom.** After the loss of a site, only fragments remained of synced files whose rewrites were still open. In `step1 > out; step2 >> out`, the first step wrote for 45 s, and the second
  computed for 100 s. Or a job overwrote a file, or truncated it by path, 42 s after it had opened it, and then paused.
- **Cause.** The origin reported only the times of openings, and a [chain](../../write-activities.md) outlasted a pause only if one of them was within 30 s of its last discard.
- **Fix.** The origin also names the open files of the asking shard. A chain lasts while one of its files is open, and for 30 s after that. It keeps its last edit too, which
  tells the file of the present attempt. Both changes only keep more.
- **Cost.** A file that stays open keeps up to six versions of its chain at the other sites. Each answer of the origin, one in 4 s, has an inode number for each open file of the shard. Neither was measured.
- **Test.** The cases `reopened_rewrite_leaves_only_fragment` and `late_write_leaves_only_fragment`.

## What remains

A job opens `staging/file`. Over 30 s later, it unlinks `directory/file` and renames `staging` to `directory`. The open file has no ending under the old path, so it is not in that chain.
The case is `late_directory_rename_leaves_only_fragment`. The origin could count the renames of the ancestors of an open file as openings, but those are on the topology shard. That was not tried.

To count each write as an opening would cover it only if the job paused at once. A log that is written all the time would also delay every release.
