# The lag to a restored site that lacked file data was 0

Found by a model tester.

**Symptom.** A site was restored from a backup that lacked only file data. Its origin reported no lag.

**Cause.** The origin had trimmed the operations by which it measures the lag.

**Fix.** The lag is `null` if a site that the origin hears is behind the trimmed log.

**Cost.** The lag can be `null` for up to 3 s after a failover.

**Test.** The case `restored_peer_has_zero_lag`.
