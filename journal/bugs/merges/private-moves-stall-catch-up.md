# Moves out of a private directory stalled the catch-up of unrelated changes

**Found by** a model tester. After 720,000 such moves in a partition, 286 of 5,000 directories of another subtree had merged in 90 s.

**Cause.** Each merge with a move compared all exposing departures that its origin had not observed, wherever they were. That fixed cost exceeded
the time budget, so the cuts shrank to their minimum. Every merge also iterated over all exposing rows.

**Fix.** A stored departure can race only a change of the cut that is above its former parent. The search walks down from those changes, and takes
the departures that it meets. It falls back to all of them once it has made more visits than there are. The index has the exposing rows by site and time,
so a merge skips the observed ones.

**Cost.** At most one more visit for each row that was compared before. A [maintenance job](../../topology-waits.md) checks each local move once, and a cut
that does move a directory above all those departures still compares them.

**Tests.** `private_moves_stall_catch_up` and `moves_out_of_a_private_directory_are_not_compared_with_a_cut_in_another_subtree`.

**Result.** On 16 cores of an idle machine, `ac2957fb` passed the case three times: both sites had merged everything after 7.1, 6.2 and 5.7 s. The load before the heal took 448 to 476 s,
because six jobs make 1.44 million calls in series. The three runs of 0.4.0 between them were stopped after 520 s, in an unknown phase, so its failure is known only from the tester's run.
