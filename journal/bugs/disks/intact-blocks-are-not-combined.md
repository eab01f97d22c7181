# The intact blocks of corrupt replicas were not combined

Found by a model tester.

- **Symptom.** One wrong bit on each of three replicas, in different blocks, gave `EIO`.
- **Cause.** A repair took a whole chunk from one node.
- **Fix.** If no node has the whole chunk, the repair takes each block from any node that can verify it.
- **Cost.** A failed repair makes up to 64 further reads, and one for each holder.
- **Test.** The case `intact_frames_are_not_combined`, and `the_intact_blocks_of_three_corrupt_replicas_are_combined`.
