# A node that was cut off from its peers stalled whole mounts

Found by a model tester.

**Symptom.** With two mounts appending to the same files, an unrelated `mkdir` blocked for 135 s and gave `EIO`.

**Cause.** After the fix of F100, each commit still asked the cut-off coordinator first, which takes 3 s to fail. The
commit was then stale and started again, and the write order made other calls wait for it.

**Fix.** A node that has reached no quorum is the last choice as a coordinator for 60 s.

**Cost.** One slow commit a minute while the cut lasts.

**Test.** The case `node_cut_from_peers_starves_mount`.
