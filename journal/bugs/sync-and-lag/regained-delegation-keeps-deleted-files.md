# An append to a log that has long been open keeps unrelated deleted files

Open. Found by a model tester.

- **Symptom.** Another mount had appended to a daemon's log. 50 s later, 32 MiB of unrelated files were deleted, and the daemon then appended again. The other site still stored them after 133 s. It costs only space.
- **Cause,** by reading. `list_open_files` reports the epoch of each delegation as an opening, for clients of 0.4.0 and for edits without a handle. A new grant has a new epoch.
- **Possible fix,** not tried. Use the epoch only if no lease lists a writer of the file. It would free versions sooner, so it needs the cases of late rewrites, with a mount of 0.4.0 on the same file too.
- **Test.** The case `regained_delegation_keeps_deleted_files`, expected to fail. It failed in 4 of 5 runs.
