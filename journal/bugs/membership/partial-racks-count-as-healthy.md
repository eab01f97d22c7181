# `status` was healthy although file data ignored the racks

Found by a model tester.

- **Symptom.** One of nine nodes had no rack. `status` listed no problem, and the failure of a rack made files unreadable.
- **Cause.** Chunks are placed without racks unless all nodes have one, and no rule of `status` looked at that.
- **Fix.** `status` is degraded, and names the active nodes without a rack, if any node of the site has one.
- **Cost.** None.
- **Test.** `tests/cases/partial_racks_count_as_healthy.py`.
