# `fsck` and `site import` could not read a snapshot over a slow link

Found by a model tester.

**Symptom.** At 10 Mbit/s and with 12 shards, `fsck` never ended and the import failed.

**Cause.** All shards sent pages of 1 MiB at once, with a timeout of 3 s. Each retry queued another page behind the
abandoned one.

**Fix.** The pages of all shards share 4 MiB, and each timeout grows by the transfer time at the least supported
bandwidth. Pages start at 16 KiB and double, so a lost message delays a small snapshot no more than before.

**Cost.** More round trips for a site with many shards.

**Test.** The case `snapshot_fails_on_slow_link`.
