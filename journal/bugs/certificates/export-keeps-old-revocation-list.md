# A copied export left the revocation list of the old authority

- **Found by** a model tester.
- **Symptom.** After a restore of the cluster, `mount` refused a directory over which the new export had been copied.
- **Cause.** An export had no list unless something was revoked, so the old one stayed, with a foreign signature.
- **Fix.** A new export always has the file, which is empty if nothing is revoked. A list with a foreign signature is still an error.
- **Test.** `old_revocation_list_blocks_restored_mount`.
