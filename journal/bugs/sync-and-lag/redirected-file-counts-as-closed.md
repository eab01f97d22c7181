# A file that a shell had redirected counted as closed

Found by a model tester.

- **Symptom.** After `job > file` and the loss of the site, only a fragment remained of a synced file.
- **Cause.** The origin took a delegation for an open handle. The `close` of a duplicate descriptor returns the delegation.
- **Fix.** A client lists its writable handles, with their ages, in its lease renewals. A new leader answers only after those have arrived. Mounts of 0.4.0 still count by their delegations.
- **Cost.** A further pass over the client's open files in each tick, and three integers for each writable handle in a renewal. Not measured.
- **Test.** The cases `redirected_rewrite_leaves_only_fragment` and `shell_job_loses_deleted_input`, and `a_discarded_version_stays_after_a_duplicate_descriptor_of_its_successor_is_closed`.
