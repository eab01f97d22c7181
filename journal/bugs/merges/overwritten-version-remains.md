# An overwritten version remained

A model tester saw it in 8 random trees, and recorded no seed.

- **Reproduction.** The model's histories now record each content that a write has replaced. In 500 of them, 17 such versions were visible at
  the end. All 17 were conflict copies that a call had pinned concurrently with the write, and users had renamed or linked 11 of them.
- **Cause.** One site shows a version as a conflict copy, and deletes or renames its file, or uses the copy. That makes the copy a file of
  its own. Another site has not seen the conflict, and overwrites the version in the original record.
- **No change.** `rm f` beside `f.conflict-p` is how a user keeps the copy, and nothing tells that from an `rm` that overlooks it. Removing the copy
  would take a background unlink of a file that no user has deleted, and if the writer deletes `f` too, of the only one that was kept. This
  was not built. The extra file loses nothing, like a rename that wins against a delete. `docs/semantics.md` now states the rule.
- **Review.** A second model, which had not written the rule, looked for another one and agrees. To remove the copy, a merge must tell a
  pin that the user meant from one that a call made in passing. `rm f` is both: it is how a user chooses the copy, so removing the copy would delete the
  only version that this user kept. The pins of a rename or of an attribute change could be marked as incidental. But the user has then seen the copy
  outlive that call, and can delete `f` next, with the same result. The copy stays in its directory and inherits its file's changes of access, so it
  exposes nothing. It is listed among the known issues.
- **Tests.** The model's histories fail if an overwritten version is visible without such a pin. Two scenarios show both outcomes.
