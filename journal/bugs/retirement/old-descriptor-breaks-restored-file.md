# A descriptor from before a retirement cannot overwrite part of the restored file

Found by a model tester.

- **Symptom.** Appends through it gave `EIO`. After a write inside the file, `fsync` gives `EIO`, and so do other readers of that mount until it is closed. No stored data is lost.
- **Cause.** The handle stays on the lost version, whose data the edit needs.
- **Fix.** An append follows a base that its site has replaced. The first write or hole inside a remote version now asks whether that has a
  successor at this site, and only then does the same. So other writes to a remote file still wait for no data.
- **Cost.** One call within the site before that edit, for at most 0.5 s. Up to 0.5 s more if there is a successor.
- **Limit.** An edit from before the replacement stays on its version, and its commit still needs that data.
- **Test.** `tests/cases/old_descriptor_breaks_restored_file.py`.
