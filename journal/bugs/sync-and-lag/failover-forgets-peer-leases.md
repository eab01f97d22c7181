# A full site forgot the leases of a cut-off site in a failover

Found by reading the code, as the rest of F64.

- **Symptom.** A handle at the cut-off site gave `EIO` for a version that was replaced before its data had arrived.
- **Cause.** The last list of that site's leases was only in the memory of the topology leader.
- **Fix.** Each listing is stored in rows of the topology shard (`namespace/src/content_collector/peer_leases.rs`).
- **Cost.** One row for each extent that another site leases and may lack, and a transaction when they change.
- **Open.** The list misses a handle that was opened after the last listing, which is normally up to 20 s before the partition. Keeping the log until a later listing would close that,
  but delays all trimming and collection by a round, and was not tried. A model tester showed it with `full_origin_misses_recent_lease`.
- **Test.** `a_full_origin_keeps_what_a_handle_at_a_cut_off_site_lacks`, with a restart.
