# A stalled stream shortened the retention of earlier content

Found by a model tester.

**Symptom.** Files were deleted and saved again while one shard of their site had no quorum. After the loss of that site they were empty.

**Cause.** The site kept gossiping, so its peers took the stalled stream for an idle one.

**Fix.** A site reports what it has published, or that a shard does not answer. Retention times pass only while it reports the former, and end only once
that much has arrived.

**Cost.** Earlier content stays for as long as a shard of its origin is unavailable.

**Test.** `a_stalled_stream_does_not_count_as_idle`; the case `stalled_origin_frees_fallback`.
