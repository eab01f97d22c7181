# A pause of the nodes expired the truncation of a running mount

Found by a model tester.

- **Symptom.** After a pause of over 10 s in a rewrite, another mount saved first. The `O_TRUNC` was undone, and `close` gave `EIO`.
- **Cause.** The leader counted its own pause in the age of the truncation mark.
- **Fix.** The age excludes the leader's pauses in its term. With that alone, a writable open stopped waiting while the mark was
  valid, and its append erased the file. So a waiter now asks again when its timeout ends, and waits up to four times.
  The age has since been replaced by [a lease](../open-files/truncation-expires-in-outage.md).
- **Cost.** The mark of a dead client lasts longer by the length of a pause. A waiter sends one more read.
- **Test.** `client/tests/cluster/paused_nodes.rs`; `tests/cases/paused_nodes_expire_live_truncation.py`, which needs the leader
  to keep its term.
