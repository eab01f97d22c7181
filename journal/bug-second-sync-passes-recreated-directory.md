# A second `sync` succeeds with only a fragment of a rewritten file

Found by a model tester.

- **Symptom.** After the loss of the origin, the fragment remains and retirement reports nothing. `6a7dccf` passes, and 0.2.0 fails too.
- **Cause.** By reading, a rewrite in a recreated directory or on another shard is not connected to the version that it replaces.
- **Fix.** Open, and not tried yet.
- **Cost.** None.
- **Test.** `tests/cases/second_sync_passes_recreated_directory.py`, which is expected to fail.
