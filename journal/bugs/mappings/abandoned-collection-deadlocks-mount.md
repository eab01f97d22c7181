# An abandoned collection of stores deadlocked a mount

Found by model testers, as a fileset handover that never ended beside SQLite. It was never released.

- **Symptom.** Without a fault, all changes and saves of one mount waited for good.
- **Cause.** A change collects the stores of all mapped files. If an edit of one starts to wait for another site's data, it abandons that collection for a simpler one.
  The first was a temporary of an `if let`, and so stayed alive, unpolled, with the node's lock for page calls, which the second needed.
- **How it was found.** A build that logged each wait of over 8 s showed 188 waits for that lock, and no holder in a kernel call.
- **Fix.** The first collection is dropped before the second starts. No other `select` of the client, the mount or the chunk store keeps its loser across such a wait.
- **Tests.** `an_edit_of_remote_data_does_not_block_a_running_collection` and `tests/cases/handover_under_load_deadlocks_mount.py`.
