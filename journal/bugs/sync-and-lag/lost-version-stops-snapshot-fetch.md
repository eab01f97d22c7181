# One lost version ended the fetches for a snapshot

Found by a model tester.

- **Symptom.** The intact files of the snapshot never arrived.
- **Cause.** The first freed version removed the whole point.
- **Fix.** It is removed when only freed versions are missing.
- **Cost.** None.
- **Test.** The case `lost_version_stops_fetch_of_snapshot`, and `a_manual_or_undo_snapshot_stays_pending_until_only_freed_versions_are_missing`.
