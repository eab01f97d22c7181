# Calls on a descriptor missed a revived file or a kept copy, or gave `ESTALE`

Found by a model tester.

- **Symptom.** Calls on extended attributes went to the handle's former inode. `fchmod` of a FIFO or a directory that another
  mount had removed gave `ESTALE`.
- **Cause.** These requests name a node and no handle, and a node moves only once its handles have learnt of the move. A
  removed node took changes only after an `fstat`.
- **Fix.** Requests that set attributes, link, or use extended attributes first locate the handles of their node. A removed
  node that is no regular file always takes changes.
- **Cost.** One more read for each such call on an open file.
- **Test.** `descriptor_calls_miss_their_file.py`.
