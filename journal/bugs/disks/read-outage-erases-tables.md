# Read errors of a few seconds on all replicas erased a site

Found by a model tester.

- **Symptom.** After 8 s of `EIO` on reads, with no byte damaged, `status` said that all nodes were empty.
- **Cause.** One `EIO` marked a table as damaged, and the restarted node discarded its log. An `EIO` for the manifest replaced it
  with an empty one, and deleted all runs.
- **Fix.** A device error only marks the table for verification at the restart. It counts as damage if it repeats between two
  successful uncached reads of the manifest. If the manifest itself gives a device error, the node exits and deletes nothing.
- **Cost.** A bad sector in the manifest needs an operator. The start after a device error reads that whole table. A device that
  keeps failing exactly the reads of runs, on all three replicas, is still taken for bad sectors.
- **Test.** `tests/cases/temporary_read_errors_erase_site.py`.

Keeping the log until a leader sends the shard would close that last gap. It changes what a recovering replica may promise, and
was not tried.
