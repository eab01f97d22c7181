# A writer that has missed 64 forks conflicts with its own site (open)

A documented limit since the fix of [F6](f6-rebase-drops-remote-version.md), first reproduced by a model developer.

- **Symptom.** Two mounts of a site saved two concurrent versions in turn. A third handle's append then became a further
  conflict copy, instead of joining the version that descends from its base. No byte is lost.
- **Cause.** Each change between the two adds a segment to the `Lineage` row, which keeps 64.
- **Failed.** Without that bound the case passes, but each commit rewrites a row that never shrinks. In one run with a debug
  build, 1,000 rounds took 3.1 s at first and 7.7 s after 5,000, against 1.9 to 2.7 s with the bound. The row would in the end
  exceed a log entry, and no save would succeed.
- **Failed too.** A model fixer let the remaining segments inherit up to 64 bases of the dropped ones. The case passed, but only because its idle handle has the very base
  of the first fork. The third copy returned with one append before the overwrite, and with a handle that was idle from round 100 of 200. The node would have to know the
  base of each handle, and leases name only inodes. The change was not kept.
- **Not tried.** A line id that each version and handle carries. It changes the stored records, and real forks still need a bound. Further rows
  for the older segments would keep a commit cheap, but would never shrink either.
- **Test.** `idle_writer_misses_its_line.py`, which is expected to fail.
