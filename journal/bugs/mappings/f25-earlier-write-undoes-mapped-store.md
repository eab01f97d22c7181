# An earlier write of another mount undid a later mapped store

Found by a model tester.

- **Symptom.** After `0017` by `write` and then `2500` through a mapping, the file had `2517`.
- **Cause.** The page still held `0000`, and no comparison shows a store of `00` over `00`.
- **Fix.** The reply to a commit tells whether another mount has claimed the file. `fsync` and `close` then wait until that
  mount has moved to the new version and dropped its pages.
- **Cost.** Two more round trips for such a save.
- **Test.** `tests/cases/earlier_write_undoes_mapped_store.py`.
