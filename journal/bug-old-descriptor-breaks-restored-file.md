# A descriptor from before a retirement cannot overwrite part of the restored file

Found by a model tester.

- **Symptom.** Appends through it gave `EIO`. After a write inside the file, `fsync` gives `EIO`, and so do other readers of that mount until it is closed. No stored data is lost.
- **Cause.** The handle stays on the lost version, whose data the edit needs.
- **Fix.** An append now follows a base that its site has replaced. The write inside the file is open: following there would make every first write to a remote file wait for all of its data.
- **Cost.** None.
- **Test.** `tests/cases/old_descriptor_breaks_restored_file.py`, which is expected to fail.
