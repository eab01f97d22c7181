# F84: separating a large union caused endless elections

**Found by** two model testers. Two sites created the same 150,000 directories during a partition, and one renamed the top. The other
site then elected a topology leader every second and never merged the rename.

**Cause.** One operation regroups every nested union, and the event loop computed that without yielding. It missed its heartbeats, and
the next leader did the same.

**Fix.** The search for changed unions gives up on the event loop after some thousand directories. The merge then detaches the topology
and evaluates it on another thread. Meanwhile the mirror serves `mkdir`, `rmdir` and moves from the table, as after a restart, and
queues what commits. Once the merge holds its locks, it checks that none of those calls needed one, and evaluates again otherwise.

The first attempt made all directory calls wait for the thread. It had no elections, but an unrelated `mkdir` took 2.2 s in a debug build.

**Cost.** Path queries, and directory calls that meet a conflict, wait during such an evaluation.

**What remains.** With 600,000 directories, a debug build on four cores had four elections: `large_union_commit_costs_elections` is expected
to fail. Each replica applies the merge's rows without yielding, for 1.2 to 2.3 s in one profile on a loaded machine. Three quarters of those samples
were in `mirror_row`, which updates the in-memory maps of unions, and a tenth in the table. No fix was built. Faster maps would only raise the
size at which it happens. Applying the rows in slices would have to hold back reads, later log entries, checkpoints and snapshots, because a delta must
not be applied twice. One log entry for each staged part would avoid that, but the topology's readers take no locks, and would see half a merge.
A release build on four cores of a heavily loaded machine had four elections too, all within 3 s, and then converged. So the debug build is not the cause.

**Tests.** `large_trees_are_separated_off_the_event_loop_beside_directory_calls` and `separating_large_union_stalls`. The simulator
detaches the topology for almost every change of a union.
