# Chunk collection stalled on pages that the site lacked

Found by a model tester.

**How it showed.** Beside a remote database, or with full disks, a site freed nothing for many minutes. Each round ended with
"the snapshot has expired".

**Cause.** The collector read pages one at a time, repeatedly, and asked other sites for each that it lacked. Its snapshot
expired meanwhile.

**Fix.** It reads 32 pages at a time, each once per scan. It proves local absence before it asks another site, and renews the
snapshot on a timer.

**Cost.** Chunks that only a missing page refers to are freed, and fetched again with the page.

**Tests.** `referenced_pages_that_the_site_lacks_cost_no_round_trip_to_another_site`; the cases `remote_log_stops_collection`
and `full_site_never_collects`.
