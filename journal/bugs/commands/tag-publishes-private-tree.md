# A tag published a tree that an ancestor had protected

**Found by** a model tester, with `tag_publishes_private_tree`.

**Symptom.** Every user could read the tag of a directory of mode 755 below one of mode 700, and its path. A clone and `restore --to` did the same.

**Cause.** Copies ignored the ancestors of their source.

**Fix.** The top of each copy loses the permissions that an ancestor of the source denies, unless the ancestors of the target deny them too. For a snapshot,
those are the former ancestors, then and now. The path of such a tag is in a file of its own, with the same restriction.

**Cost.** One call for each ancestor. A clone out of a private directory differs from `cp -a` in the mode of its top, and says so.

**Test.** The case, `admin/tests/cluster/interrupted_copies.rs` and `restorations.rs`.
