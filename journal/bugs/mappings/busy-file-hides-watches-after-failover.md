# After a failover, a running mount's mapping showed old bytes

Found by the promise checker in CI, once, as `mapping_is_current`.

- **Symptom.** Half a second after a node was killed, a mapping was old for at least 20 ms after another mount's `close`.
- **Cause.** The leader started the watches of a poll only after it had read all their files, and that read waited for each running change. A new leader's first
  changes wait 250 ms for the leases of its predecessor, which is as long as it waits for reports. So one busy file kept all watches of the mount out of that time.
  The poll also brought no recall meanwhile, which could make a running mount count as silent without any failover.
- **Fix.** A watch starts when its poll arrives. If its file is changing, the mount gets the recalls at once. Three smaller delays no longer count as the mount's silence:
  the round trip in which it learns of the new session, the leader's wait for its quorum, and the pause before it repeats a poll that has already waited.
- **Cost.** A new leader's wait can last one round trip longer than 250 ms. If the mount stops in that round trip, it lasts up to 250 ms longer.
- **Test.** `a_watch_that_is_reported_during_a_change_starts_at_once` and `a_new_leader_waits_for_the_report_of_a_holder_that_has_reached_it_in_time`.
  `tests/cases/busy_file_hides_watches_after_failover.py` failed in one of two runs before the fix.

The first guess was that the mount had found the new leader too late. A trace of the promise checker on 4 busy cores showed that the mounts reached each
new leader within 170 ms, mostly within 60. But at least 12 reports were read only after 249 to 524 ms.

A mount that gets no processor for 250 ms [still misses the wait](../../refreshes.md#open-points).
