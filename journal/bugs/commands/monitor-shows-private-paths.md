# The monitor showed private paths to every user of its machine

Found by a model tester.

- **Symptom.** Another local user read a name below a directory of mode 700 from `/state.json`.
- **Cause.** The monitor lists conflicts and filesets as root, and needs no password on loopback.
- **Fix.** Without a password it shows a path only if every directory above it can be listed and searched by its group and by all
  others. Hiding all paths would also have taken the labels from the quota metrics of public filesets, on which alerts rely.
- **Cost.** A lookup for each component of at most 20 conflicts and of each fileset, in each listing.
- **Test.** `tests/cases/monitor_shows_private_paths.py`.
