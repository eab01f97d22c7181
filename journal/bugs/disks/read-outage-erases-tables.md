# Read errors of a few seconds on all replicas erased a site

Found by a model tester.

- **Symptom.** After 8 s of `EIO` on reads, with no byte damaged, `status` said that all nodes were empty.
- **Cause.** One `EIO` marked a table as damaged, and the restarted node discarded its log. An `EIO` for the manifest replaced it
  with an empty one, and deleted all runs.
- **Fix.** A device error only marks the table for verification at the restart. It counts as damage if it repeats between two
  successful uncached reads of the manifest. If the manifest itself gives a device error, the node exits and deletes nothing.
- **Cost.** A bad sector in the manifest needs an operator. The start after a device error reads that whole table.
- **Test.** `tests/cases/temporary_read_errors_erase_site.py`.

## Lasting errors

A device that kept failing exactly the reads of runs was still taken for bad sectors. On all three replicas, that erased the shard.

- **Fix.** A failed read makes a table count as damaged only in that process, and the manifest keeps all that is needed to open it. The replica keeps its log,
  and its stored right to vote, until a leader offers the shard. It acknowledges nothing meanwhile, so a later process can continue with both. It reports its last index, so `status` and
  `site create` no longer take the site for empty.
- **Cost.** The node's log is not trimmed while such a shard has no leader. The nodes must be restarted after the devices have recovered.
- **Test.** `tests/cases/lasting_read_errors_erase_shard.py`.
