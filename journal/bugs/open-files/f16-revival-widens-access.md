# A revival widened access, or used outdated ancestors

Found by a model tester.

- **Symptom.** A file of a private directory returned in another user's directory of that name, with a mode from before a
  `chmod`, or at a path from before a move.
- **Cause.** The client took the attributes and the ancestors from its cache, and reused any directory with the right
  name.
- **Fix.** The node takes them from the deleted records, and reuses only a directory of the same access class. The leader
  of a data shard leases the last parent of each leased tombstone on the topology shard, which keeps all its ancestors. If
  a record is purged anyway, only the file's owner gets access.
- **Cost.** A deleted directory stays for as long as a file in it is open. Each data shard makes one call in 2 s, and a
  new topology leader purges no directory until it has heard from all.
- **Test.** `revival_widens_access.py`, `revival_undoes_chmod.py`, `revival_uses_outdated_ancestors.py`,
  `client/tests/cluster/revival_access.rs`.
