# A committed transaction was reported as aborted

**Found by** a model tester, from reading the code.

**Symptom.** A coordinator that was paused after it had sent its `Prepare`s returned "no effect" for a transaction that had committed.

**Cause.** The participants had resolved the transaction and trimmed its decisions, and then answered as for one that they had never prepared.

**Fix.** A shard answers `Trimmed` for a timestamp below its trimmed decisions, and the coordinator then reports an unknown outcome.

**Cost.** Such a call has an unknown outcome also if it was aborted, unless a retry settles it.

**Test.** `a_paused_coordinator_never_reports_a_committed_transaction_as_aborted`.
