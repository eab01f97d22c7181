# After `resolve --keep this`, an earlier write overwrote a later one

Found by a model tester. It came with the fix of [F26](f26-kept-version-loses-its-writer.md).

- **Symptom.** A process whose version had been kept opened the file again. A write through its old descriptor overwrote a
  later one through the new descriptor, and its two `fcntl` locks conflicted.
- **Cause.** The old state moves to the kept copy only at its next commit or location check. An open before that
  registered a second state.
- **Fix.** The attributes of a former copy carry the time of its first version. A lookup or an open of it first locates the
  writers of its home shard whose base is not newer. If both are open already, an edit, a read or a lock call through one
  locates the writer if the other has edits or locks. The two are then states of one inode, which save each other's edits first,
  and the one without locks adopts the lock state of the other.
- **Failed first.** Locating writers only at the open of an unchanged former copy missed a copy that was opened before it was
  kept, or that another mount had rewritten.
- **Cost.** One call for each such writer, at each of those steps.
- **Test.** `kept_copy_splits_handles.py`, `kept_copy_splits_page_cache.py`,
  `open_copy_splits_handles.py`, `the_handles_of_a_file_and_of_its_kept_copy_order_their_writes_and_share_their_locks`.
