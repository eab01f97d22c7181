# `fsck` of 0.4.0 reported corrupt rows in a healthy cluster

- **Found by** a model tester.
- **Symptom.** After an upgrade and a handover of a fileset, it printed "cannot decode" for every shard.
- **Cause.** It reads raw rows, and those of version 5 are unknown to it.
- **Fix.** Once the gate is open, a node rejects `Service::Snapshot` from an administrator of version 4, and logs both versions. That `fsck` says "not checked".
- **Limit.** Only a greeting can carry a reason to 0.4.0, so its own message blames a timeout, and does not name the versions. Refusing the greeting would also stop its `status`, `sync` and monitors.
  A call that another node forwards is not checked.
- **Test.** `tests/cases/previous_fsck_is_refused_after_upgrade.py`.
