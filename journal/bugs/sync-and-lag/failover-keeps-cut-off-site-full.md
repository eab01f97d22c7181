# A full site freed nothing after a failover in a partition

Found by a model tester.

- **Symptom.** While a peer was cut off, a site with full disks and a new topology leader kept refusing writes after files were truncated.
- **Cause.** Since `1a70e57`, the collector needed a list of the silent site's leases, which only the former leader had in memory.
- **Fix.** That requirement is undone. The collector uses the last list of its own process, and none if it has none, as `d3cde17` did.
- **Cost.** Part of F64 was open again, until the list was [stored](failover-forgets-peer-leases.md).
- **Test.** `tests/cases/failover_keeps_cut_off_site_full.py`, and `an_append_to_a_version_that_has_returned_from_another_site_waits_for_its_data` without the sleep that `1a70e57` added.
