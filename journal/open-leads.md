# Leads without a test

Model testers noted these from reading the code, or saw them once. Each still has to end as a test or be ruled out.

| Area | Lead |
|---|---|
| Queries | `PeerRequest::IsInactive` reads mirrored state without waiting for prepared transactions, as listings did |
| Lag | Rewritten files of 1.1 MB lagged up to 173 s beside a writer of small files that filled the link. A nearly full site had not caught up 50 s after rewrites of 6 MiB ended |
| Mounts | A shared `flock` and a read take 1 to 2 s beside an appender, while another mount keeps truncating. Truncations by path hung once in about 20 random runs, before two of their deadlocks were fixed |
| Locks | An evicted holder's `ftruncate` that races its own unlock succeeds under the next holder's lock, if that has not saved yet. A new `open` on a mount that was paused for 17 s sometimes gives `EIO` |
| Moves | A learner that is silent for one round may let over four moves run. A move whose only target fills up may restart without end |
| Faults | Ten refusals took up to 15.7 s on four overloaded cores, against 12.8 s with the same seed alone |
| Checkers | No history covers permissions, the loss of a site, or full and corrupt disks |
| Retirement | It can print "reverted" for a file that a user has just overwritten |
| Mounts | The walker's `chown` of a set-id file once raised `IN_ATTRIB` for its hidden name in the root |
| Disks | A failed append does not advance the tail, so one unwritable sector may block all chunk writes of a node until a restart or compaction |
| Disks | A full node cannot replace a corrupt record, and the scrub tries again only after 6 hours |
| Moves | A probe may confirm a corrupt replica, so that a drain frees an intact one |

## Ruled out

| Lead | What a model tester tried |
|---|---|
| A retirement that stopped in its first phase is not finished by that of another site | In three runs, `status` named it, and naming both sites finished it, as the runbook says |
| A file that replaced one link of a file that a survivor edited becomes empty | Only if the survivor overwrote the content concurrently, which is documented. Its edit survives |
| Mounts | Ruled out: a paused mount discards edits, but reports success. 120 files had unsaved edits (new, truncated, appended, overwritten, mapped, locked) in a pause of 12 s and one of 18 s, while a second mount read, appended, truncated or locked them. The mount logged 12 and 17 discards, and each `fsync` and `close` of as many files gave `EIO` |
| A restarted replica lacks the verification of its site for about 100 ms | A model fixer made 12 rolling restarts, paced only by `ok-to-stop`, beside a cut-off site. No write was held. A missing verification only holds writes back |
| An empty prepared transaction stalls path queries | Only read by a model fixer. It stays prepared only while its other shard has no leader, like any `mkdir`, and a path query needs all shards anyway |
| A union's restriction outlasts a widening `chmod` | A model fixer reproduced it with four sites, but only if one showed the restricted union without having seen the `chmod`, and the restricting member then left. `docs/semantics.md` says so, all sites agreed, and a second `chmod` ended it |
| On full disks a mapped temporary file loses stores without an error | Two pages read back old bytes after the kernel had dropped them, but `msync`, `fsync` and `close` each gave `ENOSPC`, as documented for a refused write-back. A program that calls none of them is not told |
| `listxattr` gives `E2BIG` once merged names exceed 64 KiB | It does, as on tmpfs with the same 280 names: that is the kernel's limit. Every value was readable, and the listing worked after 30 removals |
| Permissions are wrong during faults | 77,000 calls of a second user on three mounts of one site each followed a `chmod` or `chgrp`, during 28 kills and pauses of nodes and pauses of mounts. All matched the modes |
| The loss of a site loses a user's files if survivors restart too | In three runs, 48 files were changed in eight ways on a slow link, beside a dead node. A whole surviving site then restarted before the retirement. Each file had a saved version, its owner and its mode, and each reverted one was reported |
| Read errors of tables give wrong answers | A third of one node's reads of metadata, or of chunks and their index, gave `EIO`. All 9,000 files were right, also after a restart, and `fsck` passed |
