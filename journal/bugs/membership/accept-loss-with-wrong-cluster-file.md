# `accept-loss` gave up the log of another node

Found by a model tester.

- **Symptom.** With two added nodes in the opposite order in the administrator's cluster file, the command named one node and gave up the other.
- **Cause.** The decision carries an index. The handshake compares only the founding nodes.
- **Fix.** The command compares the file with the site's map, as `node add` and `node drain` do.
- **Cost.** It needs a cluster file with every node of the site.
- **Test.** `tests/cases/accept_loss_with_wrong_cluster_file.py`.
