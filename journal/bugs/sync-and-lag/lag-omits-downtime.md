# The lag omitted the downtime of a cut-off site

Found by a model tester.

- **Symptom.** A write of 47 s had a lag of 8 s, after all nodes had started with clocks that were 40 s behind.
- **Cause.** Only the wall clock measures the time in which no replica runs.
- **Fix.** After a restart of all nodes, earlier writes have no age until the site has heard another one, whose timestamps raise its clock, or is resumed. A first attempt
  asked whether the node had a sample from before the write, but it takes one before it replays its log.
- **Cost.** A site that restarts while it is cut off has a lag of `null`, also with right clocks.
- **Test.** The case `lag_omits_downtime_after_clock_step`. `the_lag_covers_a_write_after_a_clock_is_set_back_and_all_nodes_restart` expected a number during the partition. It now expects none then, and the same bounds after it.

## Two sites

A model tester then restarted two sites with such clocks, beside a third that was cut off. A write of 49 s had a lag of 10 s, because each took the other for a witness.
A site now needs a report of every active site. Reports are only in memory, so that of an absent site comes from a peer that has kept running. A verified site needs none, and each shard now learns that from the polls.
The lag is therefore also `null` if the running peer has changed its topology leader since the third site fell silent. If the clocks of all sites omit a downtime, nothing can measure it.
The case is `lag_omits_downtime_of_two_sites`.
