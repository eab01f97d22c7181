# A stopping node could leave two witnesses, or none

**Found by** a model tester, in the first version of the fix for F97.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `two_witnesses_hide_old_disk` | An old disk undid a saved write | A node named one peer as its only witness, and the other returned during the announcement. That one took the stop as final until it saw a restart, which the first could now verify alone | The other peer gets the answer of a running node |
| `slow_log_drops_stop_announcement` | A restart waited for a node that had got SIGTERM | The announcement lasted 0.3 s, and needs a durable log | It lasts until each peer is answered, up to 5 s, and warns otherwise |
| `stop_after_crash_names_no_witness` | A planned restart waited for a node that had just crashed | The node chose its witnesses before it missed that peer | It chooses once each peer has responded to the stop, or is silent |

The simulators had no planned stop among their random faults. Both have now.

**Cost.** A stop waits for the log writes in progress.

**Tests.** `a_peer_that_returns_during_a_stop_is_no_second_witness`, `a_stop_is_announced_after_slow_log_writes`,
`a_planned_restart_beside_a_running_peer_does_not_wait_for_the_third_replica`.
