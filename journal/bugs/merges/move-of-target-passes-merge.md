# A local move of a race's target published the raced write

**Found by** a model tester, in 4 of 196 races.

**Symptom.** One site wrote `p/f`, while another moved it to `t/s/f`. Both `p` and `t` were private, so the merge restricted nothing. During that merge, `mv t/s s` returned, and `s` was still
empty. The file then appeared there with mode 644.

**Cause.** The merge locked the directories above the source, and the headers above the target. A move that only loses barriers needs neither lock.

**Fix.** For a relocation out of a private directory, the merge also holds the barrier change lock of each directory above the target whose parent is private. Their moves then wait.

**Cost.** During such a merge, so do the moves below those directories.

**Test.** `move_of_target_during_merge_publishes_write`.
