# A refused checkpoint copied all its rows on the event loop

Found by a design review, by reading.

**Symptom.** Not reproduced on a cluster. After `ENOSPC`, each retry expanded all sealed layers and installed runs to rows, once a second, on the event loop. Compaction that
a catch-up had deferred stayed deferred.

**Cause.** The interface of the engine allowed readers to see a checkpoint that had returned an error, so the retry could rely on nothing below its rows. No engine does that:
only crash recovery can see such a checkpoint.

**Fix.** The interface now says so. The layers of a failed checkpoint become dirty again as they are, and the newest one receives the next writes, so retries do not deepen the table.
A failure ends the deferral.

**Tests.** `retry_of_a_checkpoint_copies_no_row_on_the_event_loop`. The model test has lost its simulated engine that shows a failed checkpoint to readers.
`retry_is_right_even_if_the_failed_checkpoint_has_replaced_the_manifest` fails each step of the real engine's commit instead.
