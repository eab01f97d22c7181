# A revived marker was visible before the data

**Found by** a model tester. A job wrote `data`, and then saved `status`, which another site had deleted. Readers saw the new status and the old data.

**Cause.** A revival must be the only commit of its call. After the refusal of the group, the client sent each revival at once, and the other files later.

**Fix.** The group is split wherever all edits on one side precede all on the other, and the parts are committed in order. A deleted file whose edits are
interleaved with those of others is revived with its base, and the group is then repeated. A first fix sorted the files by their last edits, which is wrong for those.
Always reviving the base was rejected: it shows deleted content,
and needs chunks that a rewrite does not. Revivals inside a group were rejected: a transaction does not read its own writes to a directory.

**Cost.** One commit for each part. With interleaved edits, the old content is visible for one commit, and the site must hold its chunks.

**Tests.** `revived_marker_precedes_data` and `a_revival_keeps_the_order_of_the_edits_of_its_group`.
