# A failover hid the refusal of a restored site

- **Found by** a model fixer, when `restore_makes_healthy_sites_read_only` failed on an overloaded machine.
- **Symptom.** `status` called a site refused, then healthy for 3 to 6 s, and then refused again.
- **Cause.** Only the data shard had stored its rollback. A new topology leader learned of it from its second complete poll.
- **Fix.** The topology shard stores a rollback that any shard reports, and the site's position includes that row.
- **Remains.** A refusal that only follows from the positions of another site is still [in memory](../../second-histories.md#limits).
- **Test.** `a_new_topology_leader_reports_a_rollback_before_it_has_polled`.
