# One full node made calls fail with `ENOSPC`

- **Found by** a model tester, in 11 of 11 fillings under load.
- **Symptom.** Calls failed while the full node handed over its leaderships, although both other nodes had space.
- **Cause.** A new leader had heard from no follower for as long as it had been one. If the full follower replied first, the other counted as unreachable.
- **Fix.** A leader with space counts a follower as unreachable only once it has led for that long.
- **Cost.** If that follower is really down, the full one uses its reserve for about 2 s longer.
- **Test.** `full_node_fails_calls_at_handover`.
