# A handover discarded accepted writes, and every command succeeded

Found by a model tester.

- **Symptom.** The log of a running job was empty after a handover, although its marker existed.
- **Cause.** The handover made the fileset read-only without a recall, so the commit of buffered edits was refused.
- **Fix.** During a handover the previous writer gets no new delegation, but can still commit. The command recalls the delegations
  on every shard of every site until it finds none, and only then transfers the data.
- **Cost.** Two more round trips to each site. A handover is refused until the rolling upgrade has ended.
- **Test.** `tests/cases/handover_discards_output_of_running_job.py`. `former_writer_cannot_save_refused_edits` had assumed that
  the write after a handover is accepted and only its `fsync` fails. It now takes `EROFS` from either call.

A separate read-only phase before the fence was considered. It is not needed: a grant checks the writer after its row is applied,
so no usable delegation can appear behind the recall.
