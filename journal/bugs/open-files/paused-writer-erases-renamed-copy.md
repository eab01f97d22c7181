# A paused writer erased a save of its own site in a kept conflict copy

**Found by** a model tester. A paused mount missed a save, which became a conflict copy. Another site renamed the copy, and this site removed the file.
The resumed handle continued in the copy, and its append replaced the saved one.

**Cause.** The file's lineage led the handle to the copy, but the copy's lineage did not show that its version descends from the handle's base. Only a local
call other than a commit gave a pinned copy the lineage of its file.

**Fix.** Each first pin does: a merged one and a commit too. Deriving the lineage when a handle is redirected does not suffice, because the handle names the
copy from then on. A copy that release 0.4.0 has pinned keeps its lineage, and there the late save now becomes a conflict copy.

**Cost.** One row read for each merged pin.

**Tests.** `paused_writer_erases_renamed_copy` and `a_writer_continues_after_the_saves_in_a_kept_copy_that_it_has_missed`.
