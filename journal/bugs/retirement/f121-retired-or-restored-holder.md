# F121: `sync` succeeded at a retired site, and a restored peer counted as a holder

Found by a model tester.

**Symptom.** `sync FILE` succeeded for data that the retirement had discarded. The potential loss was 0 although the
only peer had been restored.

**Cause.** The complete position of a retired origin passes its lost data. The last report of a restored peer describes
the history that it has lost.

**Fix.** `sync` fails if a target has started to retire the origin, or if the origin knows that a target is restored.
The lag to a site that any site refuses is unknown.

**Cost.** None.

**Test.** The cases `sync_at_retired_site` and `restored_peer_hides_potential_loss`.
