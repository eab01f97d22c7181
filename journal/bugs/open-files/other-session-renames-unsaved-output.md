# Another session renamed a file without its kept edits

Found by a model tester.

- **Symptom.** On full disks, `ssh host 'job > result.new' && ssh host 'mv result.new result'` replaced the result by an empty file.
- **Cause.** Kept edits delayed only the changes of their own job.
- **Fix.** A rename or link of a file waits for its kept edits. A rename of a directory waits for all kept edits of its user.
- **Cost.** A rename needs a lookup while its mount has kept edits.
- **Test.** `tests/cases/other_session_renames_unsaved_output.py`.
