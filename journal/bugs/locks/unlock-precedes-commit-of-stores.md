# An unlock preceded the commit of its stores

Found by a model tester.

- **Symptom.** A mount was killed right after 50 released increments of a mapped counter, and the next holder read 0.
- **Cause.** The release of a lock that the mount had granted itself left the stores for a timer of 0.5 s.
- **Fix.** That shortcut is removed. Each release of an exclusive lock collects and commits [the stores of its job](mapped-writer-slows-unlocks.md).
- **Cost.** The median SQLite insert in WAL mode takes 24 to 28 ms instead of 9 to 12 ms, and a select 0.4 to 0.5 ms instead of 0.2 to 0.3 ms.
  With a rollback journal, an insert takes 44 to 52 ms instead of 36 to 62 ms. These are three alternating runs of 200 calls, of debug builds on busy processors.
- **Test.** `tests/cases/unlock_precedes_commit_of_stores.py`.
