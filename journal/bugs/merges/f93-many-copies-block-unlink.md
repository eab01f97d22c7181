# F93: a file with many large conflict copies could not be removed

**Found by** a model tester. `unlink` of a file with 250 copies and 130 KB of extended attributes gave `EIO`.

**Cause.** The call pinned all copies, each with all attributes, in one transaction, which exceeded a log entry.

**Fix.** A call whose pins exceed 1 MiB first pins the oldest copies in transactions of their own. Their progress outlasts a timeout of the call.

**Cost.** None for other calls.

**Tests.** `file_with_many_copies_and_large_attributes_can_be_removed` and `many_copies_block_unlink`.
