# `ok-to-stop` missed recent writes, and the only replicas of a dead node

Found by a model tester.

**Symptom.** It approved a stop while a resumed node held 7 of 300 MiB. It also approved a dead node without which files had no replica.

**Cause.** Replicas are first probed 2 s after a write. A node that is declared dead becomes vacant without handing anything over.

**Fix.** Nodes report how far back their probes end, and the command waits until they cover its start and the return of any node. It refuses a vacant node that can hold
chunks while the site reports lost data, or has an audit due.

**Cost.** Up to 4 s more while files are written.

**Test.** The cases `ok_to_stop_misses_recent_writes` and `ok_to_stop_approves_only_replicas`.
