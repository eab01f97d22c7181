# A revived file lost its extended attributes

Found by a model tester.

- **Symptom.** 35 s after a remote delete, the handle's `fgetxattr` gave `ESTALE`, and the revived file had no attributes.
- **Cause.** The record was purged under the handle.
- **Fix.** [Leases](../retirement/f17-private-file-recovered-in-root.md) keep the record, and the revival copies the attributes in
  its transaction.
- **Cost.** None beyond the leases.
- **Test.** `revived_file_loses_xattrs.py`, `client/tests/cluster/revival_access.rs`.
