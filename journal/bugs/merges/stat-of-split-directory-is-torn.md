# The attributes of a split directory showed half of a merge

Found by seed 43867 of the simulator at `b4267b7`.

- **Symptom.** A client read the mtime and size of a directory, and then listed it. Ten seconds later the listing had one more file, with the same mtime and size.
- **Cause.** `read_partitions` read the header of each partition at its own instant. It got the home partition after the merge of an unlink, with the hash of that
  operation, and the partition of the entry before it. That is the [digest](../../directory-times.md) of an unlinked file that is still listed, which a revival then produced.
- **Fix.** It reads the headers from one snapshot of all partitions, as a listing reads the entries.
- **Cost.** An uncached `stat` of a split directory takes three rounds of requests to its shards instead of one. A model tester measured a rate
  that was 25% to 65% lower.
- **Test.** `attributes_of_a_split_directory_show_a_whole_merge_or_none_of_it` polls the attributes during 200 merges. Without the fix, the 15th shows a third state.
  On real processes, a model tester did not reproduce it in 383 revivals.
