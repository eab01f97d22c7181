# `sync PATH` timed out behind the documented firewall

Found by a model tester.

- **Symptom.** The command said that a healthy site had no leader.
- **Cause.** The mount asked the other sites for their positions directly.
- **Fix.** After 1 s it also asks its own site, and takes a position that this site has heard since the request began. A stopped site still fails the call, [since a later fix](sync-passes-destroyed-site.md) also across a failover.
- **Cost.** Such a `sync` takes at least 1 s.
- **Test.** The case `sync_fails_behind_documented_firewall`.
