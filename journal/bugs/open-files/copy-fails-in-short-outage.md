# A copy failed in an outage that a read survives

Found by a model tester.

- **Symptom.** `cp` gave `EIO` after 5 to 8 s without a link.
- **Cause.** It searched once for the chunks that the site lacked. So did clones, tags and the first edit of a remote file.
- **Fix.** They repeat the search for as long as a read does.
- **Cost.** They fail after 15 to 20 s if the data stays unreachable.
- **Test.** `tests/cases/copy_fails_in_short_outage.py`.
