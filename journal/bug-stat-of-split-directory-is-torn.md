# The attributes of a split directory showed half of a merge

Found by seed 43867 of the simulator at `b4267b7`.

- **Symptom.** A client read the mtime and size of a directory, and then listed it. Ten seconds later the listing had one more file, with the same mtime and size.
- **Cause.** `read_partitions` reads the header of each partition at its own instant. It got the home partition after the merge of an unlink, with the hash of that
  operation, and the partition of the entry before it. That is the [digest](directory-times.md) of an unlinked file that is still listed, which a revival then produced.
- **Open.** No fix has been tried. The partitions would have to be read at one timestamp, as by `create_snapshot_parts`. The kernel asks for these attributes at each
  change in the directory, so each would open a snapshot on every shard.
- **Test.** Only that seed. On real processes, a model tester did not reproduce it in 383 revivals beside three or four polling mounts, 140 of them with slow logs.
