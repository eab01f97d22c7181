# Other sites gave up data that was only on absent disks

Found by a model tester.

- **Symptom.** A site ran for 50 s without its chunk disks. Another site's copy of a snapshot then stayed incomplete for good, although
  the disks returned intact, and `sync` succeeded.
- **Cause.** A fetch that fails asks the origin whether it still holds the version. Nodes that had started without their disks said no, so
  the version counted as freed. Deleted inputs and the recovery after a retirement asked the same question.
- **Fix.** A chunk is not lost while a quorum of its replicas can be on disks that nodes run without, or on such a disk and a silent
  node. The answer is then the same as that of a site that does not reply.
- **Cost.** One more round trip before a version is given up. While two nodes lack a disk, `sync` can wait for a version that was really
  freed. `status` names those nodes.
- **Test.** The case `absent_disks_cancel_fetch_of_snapshot`, and `content_on_absent_disks_is_lost_only_once_they_are_replaced`.

The [rule of collection](collection-frees-data-of-absent-page.md) was not reused. It also holds after a disk was replaced, because its rows stay
for good, so a real loss would have stopped `sync` without an end.
