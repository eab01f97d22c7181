# An outage expires the truncation of a running mount (open)

Found by a model tester.

- **Symptom.** After the nodes had paused for over 10 s in a rewrite, another mount's append kept the old content, and the
  rewriter's `close` gave `EIO`.
- **Cause.** The age of [a mark](bug-f23-truncation-is-replayed.md) includes outages.
- **Fix.** None was tried. Counting only the leader's running time is unsafe by itself: a new leader could honor a mark that
  a writer has already seen expire, and erase what that writer has read. The expiry would have to be stored first.
- **Cost.** None.
- **Test.** `tests/cases/paused_nodes_expire_live_truncation.py` fails.
