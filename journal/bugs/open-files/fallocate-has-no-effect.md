# `fallocate` succeeded and left a shorter file

Found by a model tester, as a regression of [the views](../../remote-version-views.md).

- **Symptom.** After a lock had moved the mount to a shorter remote version, a store to the allocated range gave `SIGBUS`.
- **Cause.** The call had no effect if the handle's former version was long enough.
- **Fix.** The current one must be long enough too. Otherwise the call is an edit like any other.
- **Cost.** It can be refused like one.
- **Test.** `fallocate_has_no_effect.py`.
