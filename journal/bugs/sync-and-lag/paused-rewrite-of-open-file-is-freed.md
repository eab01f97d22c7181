# A rewrite that paused with its file open lost the old version

Found by a model tester.

- **Symptom.** After the loss of a site, only fragments remained of synced files whose rewrites were still open. In `step1 > out; step2 >> out`, the first step wrote for 45 s, and the second
  computed for 100 s. Or a job overwrote a file, or truncated it by path, 42 s after it had opened it, and then paused.
- **Cause.** The origin reported only the times of openings, and a [chain](../../write-activities.md) outlasted a pause only if one of them was within 30 s of its last discard.
- **Fix.** The origin also names the open files of the asking shard. A chain lasts while one of its files is open, and for 30 s after that. It keeps its last edit too, which
  tells the file of the present attempt. Both changes only keep more.
- **Cost.** A file that stays open keeps up to six versions of its chain at the other sites. Each answer of the origin, one in 4 s, has an inode number for each open file of the shard. Neither was measured.
- **Test.** The cases `reopened_rewrite_leaves_only_fragment` and `late_write_leaves_only_fragment`.

To count each write as an opening would cover a file only if the job paused at once. A log that is written all the time would also delay every release.
An output that takes its path with its directory needed [a further fix](renamed-directory-ends-rewrite.md).
