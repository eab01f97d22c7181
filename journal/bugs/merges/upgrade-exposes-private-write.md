# A race with an operation of an earlier release exposed a private write

**Found by** a model tester.

**Symptom.** A site on 0.3.0 ran `chmod 700 project` and wrote below it, while an upgraded one moved that subdirectory out. Everybody could read
the write at both sites. So it was for two unmerged moves of 0.3.0, and for a move that was undone before the upgrade.

**Cause.** Operations of formats 1 to 3 have no context, and left no `PathChange` row and no report of an undone move.

**Fix.** A merged move, or a change to an access that excludes somebody, counts as having observed no other site. A link counts as having observed only what the
logs had trimmed. Each new leader writes the rows of the committed ones that are still in its logs, and its site starts no merge before that. The topology
leader also reports its undone moves. Restrictions are published as before, so sites end identical.

**Cost.** A deliberate move out of a private directory can be restricted although it has raced nothing. While such operations remain in a log, each new
leader reads them again before merges continue. Otherwise it reads one page for each origin. Not measured.

**Remains.** Two exposures last until the writer's restriction or report arrives. A write of an earlier release does not name its directory, so a site
that has merged the racing move of the file first cannot find that race. And the report of an undone move follows the writes from before the upgrade.

**Tests.** `staged_upgrade_exposes_private_write`, `unmerged_moves_expose_write_after_upgrade` and `move_undone_before_upgrade_exposes_write`.
