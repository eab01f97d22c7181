# Replaced versions of up to 64 KiB filled the link

Found by a model tester.

**Symptom.** One file of 60 kB was saved by rename 1,500 times in 30 s, on a link of 5 Mbit/s. `sync` then timed out after 60 s.

**Cause.** Small chunks are shipped in batches, and a batch kept running after the fetcher had abandoned its versions.

**Fix.** A batch ends when any of its callers is dropped. The others then ship their files alone, as after a failure.

**Cost.** One request for each remaining file of such a batch.

**Tests.** `batched_transfers_end_when_the_files_are_replaced`; the case `replaced_tiny_files_fill_link`.
