# Founding a site, and restoring from a backup

## Problem

An emptied node has the files of a new one. Nodes guessed which they were from a record outside the data directory, from the cluster file and from
the answers of other sites, and clients guessed whether to trust them. Each guess had a counterexample, in which a reinstalled site started a second
history ([removed founders](bugs/membership/f104-removed-founders.md), [restore before the first contact](bugs/membership/k4-restore-before-first-contact.md)).

A site also continued after it had gone back in time, if it had no peers or had missed no write. It then had halves of lost transactions, or a second
history of site maps, which other nodes did not follow.

## Founding

Only `site create` founds a site. The nodes keep its permission in memory. These were the options to make it work only once; only the last was built.

| Option | Verdict |
|---|---|
| A random site id in the authority's directory, data directories, maps and stream handshakes | It needs a migration that gives existing sites an id on which all their nodes agree. The streams already detect a second history by its content |
| A file that the command writes | The directory of an existing cluster has no such file, so the command would found its sites again |
| A file that `init` writes, and the command removes | Chosen. Older, replaced and restored authorities permit nothing |

The command removes the file after all nodes have answered, and before it sends the permission. If it is interrupted in between, the operator has to
create the file again. `dev up` uses the opposite order, because it mounts nothing in between.

One way to a second history remains, and takes three faults. All disks of a site are emptied, the authority is restored from before the site's creation, and an
operator creates the site again while it reaches no site that has heard of it or of a holder of its writes. The command now [detects most such restores](second-histories.md#a-second-founding-proof-at-the-authority).

An added site still starts without a permission. It must answer other sites before its import, and serves nothing until then.

## Restoring

- The checks for lost commits now run at an only site too. It pays what other sites paid already: a row that is rewritten up to four times a second.
- A restarted site also compares its map's version with the one that each peer knows, and becomes read-only if its own is lower.
- `pandofs restore` makes a new cluster. The cluster id already was a fingerprint of the certificate authority, so a new authority makes TLS refuse
  every old node and mount, and no handshake had to change. The cost is new certificates for all clients.

The plan was to delete the rule that a node takes its own site's map only from that site. It stays: without it, a restored site drops the replicas
from which the operator is told to copy its last writes.
