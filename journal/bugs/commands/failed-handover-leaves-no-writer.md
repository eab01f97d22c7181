# A failed handover left no writer

Found by a model tester.

- **Symptom.** No site could write after the mount of the command was killed, or after two overlapping commands had failed. A
  command that failed in a partition reported an unchanged policy while the previous writer was read-only.
- **Cause.** Only the command knew the previous writer, and an overlapping one took the other handover for it.
- **Fix.** The policy stores the previous writer, which a later handover inherits. The command renews a lease at the topology
  leader of its site, which rolls back after 20 s without one. A stored deadline was rejected, because the timeout of a large
  transfer is far too long to wait for. After a rollback the command waits for the previous writer to hear of it, and says so if
  it does not.
- **Cost.** None.
- **Test.** `killed_handover_leaves_no_writer`, `overlapping_handovers_leave_no_writer` and
  `failed_handover_blocks_previous_writer` in `tests/cases`.
