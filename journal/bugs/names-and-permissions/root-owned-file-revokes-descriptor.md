# Root's `chmod` revoked an open descriptor

Found by a model tester.

- **Symptom.** On a mount with squashed root, writes to an open file of root were discarded after its `chmod 644`, and `close`
  failed with `EACCES`.
- **Cause.** Nodes do not track handles, and a squashed host must not be believed to have one on root's files. So they checked the
  current mode at each commit.
- **Fix.** The token of an inode also records whether a node has permitted an open for reading or writing. Commits, refreshes,
  locks, claims and listings accept that.
- **Cost.** A protocol change. A host keeps that right for as long as it keeps the token, like a process that never closes its descriptor.
- **Not changed (K28).** Tokens do not expire. A descriptor must keep its access for any time, so a host would have to be able to
  renew a token by showing it, and an expiry would take nothing from a host that keeps it on purpose. No expiry was built.
- **Tests.** `tests/cases/root_owned_file_revokes_descriptor.py`; `a_handle_keeps_its_access_to_a_file_that_root_takes`.
