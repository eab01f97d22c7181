# A private file returned as a world-readable `/recovered-INODE`

Found by a model tester.

- **Symptom.** This followed a remote write and delete, a pause of the mount during a local delete, or the replacement of
  an open conflict copy.
- **Cause.** Records were purged under open handles: only some writers had a lease, only from 0.3 s after the open, and
  not once the file was deleted. A conflict copy leaves no tombstone at all.
- **Fix.** Each client has one set of leased inodes on each shard. An open adds to it, and a renewal every 2 s replaces
  it. A replaced conflict copy returns beside its file, with that file's attributes. Pinning it at the open was tried
  first, but hid its conflict. After the leases have expired, a file returns with only its owner's permissions. The time
  for which a node is paused does not count against a lease.
- **Cost.** One call in 2 s for each shard on which a client has open files. A killed client keeps its deleted files for 2
  minutes, and a new leader purges nothing for 6 s. Opening a conflict copy takes one more read.
- **Test.** `private_file_recovered_in_root.py`, `edited_conflict_copy_moves_to_root.py`, `open_hides_conflict.py`,
  `reader_of_replaced_copy_cannot_lock.py`, `deleted_open_file_returns.py`, and `handle_leases.rs` and `purged_files.rs`
  in `client/tests/cluster`.
