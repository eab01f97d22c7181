# After `resolve --keep this`, an earlier write overwrote a later one

Found by a model tester. It came with the fix of [F26](bug-f26-kept-version-loses-its-writer.md).

- **Symptom.** A process whose version had been kept opened the file again. A write through its old descriptor overwrote a
  later one through the new descriptor, and its two `fcntl` locks conflicted.
- **Cause.** The old state moves to the kept copy only at its next commit or location check. An open before that
  registered a second state.
- **Fix.** An open of an unchanged former copy first locates the writers of its home shard whose base can be on its line.
- **Remains.** The states stay separate if the copy is opened before it is kept, and, by reading, if another mount rewrites
  the kept file within 4 s and before the open. That needs a merge of two states with registered locks, which was not tried.
- **Cost.** One call for each such writer, at each open of an unchanged former copy.
- **Test.** `kept_copy_splits_handles.py`, `kept_copy_splits_page_cache.py`.
  `open_copy_splits_handles.py` is an expected failure.
