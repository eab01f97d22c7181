# F115: an unfinished retirement was hidden or misreported

Found by a model tester.

**Symptom.** `status` was healthy and `sync` succeeded while one site alone held the data of a retired one. After a
failure in the first phase, `status` blamed the network.

**Cause.** A site was omitted as soon as any other had its final cut, and a retirement without a final cut showed only
as silence.

**Fix.** `status` lists a retirement as a problem until each survivor is complete through the cut, and the lag to such a
survivor is unknown. `sync --cluster` requires the cut.

**Cost.** None.

**Test.** `a_final_cut_whose_only_holder_is_lost_is_lowered`, and the cases `unfinished_retirement_is_hidden` and
`interrupted_retirement_is_misreported`.
