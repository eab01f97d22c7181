# Retirement dropped a file of whose rewrite only the start had arrived

Found by a model tester.

- **Symptom.** The file stayed empty or a fragment, nothing was reported, and its synced content was freed.
- **Cause.** No merged version lacked data, so no write counted as lost.
- **Fix.** A version that was displaced in the last 30 s before the final cut is saved in `lost+found` if its inode, or a file that has taken one of its paths, now has fewer bytes. A first version looked only at its last path, and a model tester found five renames that it missed.
- **Cost.** Retirement looks up the path of each such version, and also saves some that were shortened on purpose.
- **Test.** `tests/cases/lost_and_found_omits_unfinished_rewrite.py` and `lost_and_found_omits_renamed_rewrite.py`.
