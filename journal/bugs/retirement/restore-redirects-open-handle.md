# After a restore, an open handle wrote into another file

Found by a model tester.

- **Symptom.** A site was restored from a backup under a running mount. A job's append then went to a file that was
  created after the restore.
- **Cause.** The restore takes back the counter of inode numbers.
- **Fix.** A visible record keeps the time of its creation in `changed_at`, which was 0. A node refuses a handle that is
  older, and the client fences it. Deriving the counter from the clock would exhaust its 40 bits. Directories have no
  handles at the nodes, so the runbook asks for a remount.
- **Cost.** About 8 bytes for each file.
- **Test.** `restore_redirects_open_handle.py`.
