# A late request created a deleted snapshot again

**Found by** the simulator, with seed 195.

**Symptom.** A client created a snapshot during a failover and deleted it. The snapshot was back 66 ms later, with the same id and a later state.

**Cause.** The client had repeated its request, and another copy ran after the deletion. A repetition was recognized only while its snapshot existed.

**Fix.** Each site keeps the ids of the last 256 manual snapshots that were deleted, and creates none of them again.

**Cost.** A deletion writes up to 2.6 kB more. If another user deletes the snapshot before its creator has the reply, `snapshot create` fails.

**Test.** `a_late_copy_of_a_creation_does_not_bring_back_a_deleted_snapshot`.
