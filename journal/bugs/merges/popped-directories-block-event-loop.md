# The search for obstructing cycles did not yield

**Found by** a model tester, by reading. It was not reproduced.

**Cause.** Up to once a second, the topology leader decoded the record of every directory with an undone move in one step.

**Fix.** It yields after each 1,024 records.

**Cost.** None known.

**Test.** None shows the pause. `collection_of_an_undone_move_changes_nothing_in_a_union` covers the result of the search.
