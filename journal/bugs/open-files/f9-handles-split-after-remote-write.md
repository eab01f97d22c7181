# After a remote write, a process's earlier write overwrote its later one

Found by a model tester.

- **Symptom.** A mount had read another site's version while a writer kept its own. After the writer's next save, new
  handles neither saw nor shared its edits.
- **Cause.** The client listed one state for each inode, and the reader's had replaced the writer's.
- **Fix.** All states are listed. A new handle joins the first that can reach the visible version, starting with those
  that have edits or writers. If two states end up on one line, each commits the other's edits before it reads attributes
  or writes.
- **Cost.** An extra commit whenever the calls alternate between two such states.
- **Test.** `handles_split_after_remote_write.py`,
  `all_handles_of_a_client_see_its_writes_once_they_are_on_one_line_again`.
