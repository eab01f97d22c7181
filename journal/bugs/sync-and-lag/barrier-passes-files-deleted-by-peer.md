# `sync` and the lag pass a file that the target has deleted, without any successor

Found by a model tester.

- **Symptom.** A job saved checkpoints faster than the link shipped them, and the other site deleted each when it saw the next. After 27 s `sync` succeeded, and the lag excluded the first checkpoint. The loss of the origin then left no checkpoint, against P2.
- **Cause.** The position of the `sync` is in a gap, so it waits for a barrier. `find_discarded_versions` fetches any version whose gap has the barrier, also one that this site has deleted. The displacement of the local unlink retains that data, but retirement saves only what the lost site has displaced.
- **Attempt.** 76f24460 made retirement save such versions in `lost+found`, and the case passed. It was undone, because retirement then [could not finish at a full site](../retirement/deleted-file-blocks-retirement-at-full-site.md), [took 20 times as long](../retirement/deleted-tree-delays-retirement.md), and [returned old files](../retirement/lost-and-found-gets-old-deleted-files.md). The saved files also lacked the directories that the survivor had removed.
- **Open.** Requiring `is_replaced_by_origin` for a barrier was rejected by reasoning: beside such a job, no `sync` would end.
- **Test.** `tests/cases/barrier_passes_files_deleted_by_peer.py` fails, also with `SYNC=0`.
