# F87: a version that a rename had saved from a delete was dropped

**Found by** a model tester. One site renamed a file while a second deleted it, and both showed it under the new name. When an older
write of a third site arrived, the shown version vanished without a conflict copy.

**Cause.** An unlink of the last link hid the versions that it had seen behind any other, even if it lost to a rename or a link.

**Fix.** Such versions are hidden only while the file has no link. The first fix let the pin of a revived file, which gives it a link,
hide them for good, and let a write remove them. So a site that changed the revived file before the rename had arrived still dropped the version.
Now a site that creates a placement lists the versions that it hides, and a version is visible if any other placement exists. A write
removes a hidden version only once all unlinks of the file are stable. A flag in the version would not commute with the rename.
A second tester found that the audit of file data still skipped such a version, which it now covers.

**Cost.** Only new unlinks carry the rule, so that sites agree whenever they merged an old one. A version that was written and deleted
while another site renamed the file now stays. A hidden version keeps its data until the first write after the unlink is stable, and its
record is loaded with all links and versions until then.

**Tests.** `revived_edit_drops_renamed_version`, `crdt/tests/model/releases.rs`, `racing_link_saves_a_deleted_version_of_a_file_with_many_links`,
`renamed_version_is_dropped`, `audit_skips_saved_version`, and the random histories, whose oracle has the new rule.
