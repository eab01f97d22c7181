# A short disk outage at a start deleted intact segments

Found by a model tester.

- **Symptom.** After an outage of under a second on each replica, recently saved files gave `EIO` for good.
- **Cause.** Recovery read unreadable sectors as zeros, indexed the segment as empty, and compaction removed it.
- **Fix.** The index records where a segment was unreadable. Compaction skips that segment, each start reads it again, and the
  node asks for an audit.
- **Cost.** A segment with a permanently bad sector is never reclaimed.
- **Test.** `tests/cases/short_disk_outage_deletes_segments.py`.
