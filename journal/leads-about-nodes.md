# Leads about nodes that needed no change

Model testers noted these from reading the code.

| Lead | Result |
|---|---|
| A leader whose log writes take 2 to 3 s is not replaced | It need not be, because its two followers commit without it: `a_leader_whose_log_writes_take_under_three_seconds_delays_no_call` |
| A table disk that is slow but not blocked throttles merges | By reading, only while its node leads a shard and a checkpoint takes under 8 s. After that its leaderships move. The pause is what keeps local calls from waiting |
| A promotion forgets the evidence of a planned stop | By reading, it must: in the new generation another node can verify the stopped replica without the witness, so the evidence no longer shows that nothing was committed. The cost is a wait, which `status` names |
| A node that never starts keeps a new site from forming | Intended: it could hold the site's data (`bugs/membership/f104-removed-founders.md`) |
| A damaged replica whose last entry no peer has leaves no node for `accept-loss` | Covered by `a_damaged_replica_continues_once_the_loss_of_the_third_is_accepted` |
| Refusals came only after 19.6 s in a split site | Not reproduced after `bugs/disks/isolated-coordinator-fails-saves.md`: the longest took 12.7 s in 16 splits of sites with five nodes |
