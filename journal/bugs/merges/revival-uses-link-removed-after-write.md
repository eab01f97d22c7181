# Revival uses link removed after write

Found by a model tester.

- **Symptom.** A writer removes one of two private links, writes, and removes the public link. A racing site removes both private
links. The file returns under the public link.
- **Cause.** `get_revived_link` takes `first_link` although its writer has since removed it. This is a regression of `RecordLiveLinks`. Suggested fix: skip a link that has a tombstone of the writer's site.
- **Fix.** No name is guessed any more. The merge [restricts the file](../../private-directories.md) instead.
- **Test.** `revival_uses_link_removed_after_write`.
