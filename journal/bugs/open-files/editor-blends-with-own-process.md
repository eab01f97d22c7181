# An editor's write goes into the version that its own process has read (open)

Found by a model tester, in a review: `moved_writer_disturbs_lock_holder.py` had first used one process, and was changed to two.

- **Symptom.** One descriptor has read the old version, and another of the same process locks, reads and edits the remote one. A write through the
  first lands among those edits. The remote version remains as a conflict copy, so no byte is lost.
- **Cause.** By [the views](../../remote-version-views.md), a process that holds a lock or has called `stat` knows the new version.
- **Failed.** Deciding by the handle alone, as the first version did, sent a lock holder's edit to replaced bytes
  (`lock_holder_edit_returns_to_old_version.py`). `fstat` names no handle, and programs lock one descriptor and write through another. The mount
  gets the same requests from those as from this editor.
- **Test.** `editor_blends_with_own_process.py`, which is expected to fail.
