# A leader handover could undo half of an acknowledged rename

Found by a model tester.

**Symptom.** A file that had been moved between two shards was in neither directory. No node had crashed.

**Cause.** A poll that arrived before `Leader::stop`, and ran after it, found no pending transactions and reported a
watermark beyond a prepared one. The other shard then trimmed its decision, and the next leader aborted the committed
transaction.

**Fix.** A stopped leader never advances its watermark, and no request of the store starts to run after the end of its
term.

**Cost.** None.

**Test.** `a_stopped_leader_keeps_its_watermark_below_its_pending_transactions`, and the case
`handover_tears_transaction`.
