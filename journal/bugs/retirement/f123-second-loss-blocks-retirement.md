# F123: a second loss blocked a retirement

Found by a model tester.

**Symptom.** If the only site that had merged a final cut was lost too, neither retirement nor collection ever finished.

**Cause.** A final cut could not be lowered.

**Fix.** A retirement revokes a final cut that no survivor has merged, and agrees on it again. Nobody can have treated
such a cut as finished. It also includes every earlier retirement that is unfinished. Making a cut final only once all
have merged it would not repair the stored state of 0.2.0.

**Cost.** One more field in a request.

**Test.** `a_final_cut_whose_only_holder_is_lost_is_lowered` and the case `second_loss_blocks_retirement`.

Two stopped, vacant nodes also blocked a retirement, because they counted as silent holders of chunks. Only the chunk nodes
count now. The case `retire_with_vacant_nodes` then failed once in 51 runs, just after a drain. By reading, the chunk servers
had not yet polled the newest map, so the check now waits up to 2 s for it. That failure was not reproduced.
