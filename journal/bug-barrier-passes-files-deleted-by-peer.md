# `sync` and the lag pass a file that the target has deleted, without any successor

Found by a model tester.

- **Symptom.** A job saved checkpoints faster than the link shipped them, and the other site deleted each when it saw the next. After 27 s `sync` succeeded, and the lag excluded the first checkpoint. The loss of the origin then left no checkpoint, against P2.
- **Cause.** The position of the `sync` is in a gap, so it waits for a barrier. `find_discarded_versions` fetches any version whose gap has the barrier, also one that this site has deleted. No row refers to that data, so retirement cannot use it.
- **Fix.** Open. Requiring `is_replaced_by_origin` for a barrier too would leave the lag unbounded beside such a job. Retaining a pending version that a local call deletes, and saving it in `lost+found`, would not.
- **Test.** `tests/cases/barrier_passes_files_deleted_by_peer.py` fails, also with `SYNC=0`.
