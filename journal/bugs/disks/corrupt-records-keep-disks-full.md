# Corrupt records on a full disk use up its reserve, after which deletes fail

Found by a model tester.

- **Symptom.** Two full disks of a site each had one flipped bit in eight segments. Deleting files of those segments took both from 10 MiB free to 0.
  Writes still failed, and `rm` gave `ETIMEDOUT` and `EIO`, although every chunk had two intact replicas. With one corrupt record on each, the
  deletion cost 2 MiB instead of freeing any, and the site recovered after many more deletions.
- **Cause.** Compaction copies a segment's intact records into the reserve, and leaves the corrupt one to a repair. That writes through `add_records`,
  which may not use the reserve, and gets `NoSpace`. So the segment stays beside its copy, and compaction goes on to the next. The reserve holds
  four segments. Without it no checkpoint of the index succeeds, which `remove_segment_if_dead` needs.
- **Fix.** A refused replacement of a corrupt record is written like a copy of the compaction, so it can use the reserve. On a full disk, compaction
  waits for that before it copies the next segment.
- **Cost.** On a full disk, up to 10 s for each segment with a corrupt record.
- **Open.** By reading, segments with a record that no replica can repair still stay beside their copies.
- **Test.** `tests/cases/corrupt_records_keep_disks_full.py`.
