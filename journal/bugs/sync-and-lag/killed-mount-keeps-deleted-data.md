# The open files of a killed mount kept deleted data

Found by a model tester.

- **Symptom.** After a crash of a host, the other sites kept what its job had deleted before it opened its log.
- **Cause.** The delegations of a dead holder counted as open files, and stay for an hour.
- **Fix.** The files of a client that has been silent for 60 s count as closed.
- **Cost.** The rewrite of a mount that is cut off from its own site for that long counts as aborted, because the site cannot tell that from a crash.
- **Test.** The case `killed_mount_keeps_deleted_data`, and `the_version_of_an_unfinished_rewrite_is_freed_after_its_client_is_killed`.
