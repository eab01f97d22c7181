# F87: a version that a rename had saved from a delete was dropped

**Found by** a model tester. One site renamed a file while a second deleted it, and both showed it under the new name. When an older
write of a third site arrived, the shown version vanished without a conflict copy.

**Cause.** An unlink of the last link hid the versions that it had seen behind any other, even if it lost to a rename or a link.

**Fix.** Such versions are hidden only while the file has no link. The pin of a revived file gives it a link, and so first hides them for
good. It does not remove them: another site could detach the only other version at the same time, and leave the record empty.
A second tester found that the audit of file data still skipped such a version, which it now covers.

**Cost.** Only new unlinks carry the rule, so that sites agree whenever they merged an old one. A version that was written and deleted
while another site renamed the file now stays.

**What remains.** A site that has received the delete and the third write, but not the rename, discards the version if it changes the revived file:
`revived_edit_drops_renamed_version` is expected to fail.

**Tests.** `renamed_version_is_dropped`, `audit_skips_saved_version`, and the random histories, whose oracle has the new rule.
