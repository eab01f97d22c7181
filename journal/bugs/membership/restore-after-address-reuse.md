# A restored node had lost its addresses to a later one

- **Found by** a model tester.
- **Symptom.** A node was replaced on the same addresses after the backup. After a restore of the cluster it ran, but nothing connected to it, and no message named the cause.
- **Cause.** The current cluster file says that the later node has those addresses.
- **Fix.** `restore node` refuses that node, and says which entries to delete. It cannot delete them itself, because every machine has its own copy of the file.
- **Test.** `restore_fails_after_address_reuse`.
