# Concurrent openings of one directory restricted public files

**Found by** a model tester, on the day on which [the rule for openings](../../opened-directories.md) was added. No release has it.

**Symptom.** Two sites ran `cp -a` to one name, and 121 and 159 of 540 public files got mode 600. So did the files that a site wrote after it had merged a third site's opening.

**Cause.** The site of an opening took its own former ownership as what the writer had seen. It did so for all members of a union, even those that the writer had never merged.
Of the writer's merge records, it kept only its own entry.

**Fix.** It keeps the whole vector. A concurrent assignment or equal move that the writer has made or merged replaces the former state. The writer's own counts for its earlier writes too,
because that call has seen them. In a union, its own call on the member that holds the path stands for all, and a member that the writer has not merged is no barrier.

**Rejected.** Ignoring all other members, or those that still have the mode of their `mkdir`. A union that one member has kept private would then publish racing writes.

**Second part.** If one site opens the union while the other still copies into it, the merge cannot tell those files from secrets. On a loaded machine, the tester's script
at a round trip of 250 ms still restricted 14 of 540 files with `cp -a`, 12 with `tar` and none with `rsync`. The build before this fix had 14, 18 and none in the same minute.
With less load, four runs with `cp -a` restricted none. As the result depends on timing, two cases with partitions replace it.
Such a write now [restricts the union instead of the file](../../opened-directories.md#overlapping-copies).

**Cost.** A merge writes one small row for each origin with a merge record. Not measured.

**Tests.** `concurrent_copies_restrict_public_files`, `third_site_opening_restricts_public_write`, and the callers of `check_steps` in `namespace/tests/cluster/exposure.rs`.
`overlapping_copy_restricts_public_file` covers the second part.
