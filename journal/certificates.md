# Certificates and planned restarts

## The problem

`init` made one certificate per role, valid until the year 4096. All clients shared one key, nothing could be revoked, and
the manual told administrators to pick files out of a directory that also held the authority's key and the key that trusts
root. Copying that whole directory, the easy way, gave every client both.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a machine gets its files | `certificate export` writes a cluster directory with only the named keys. | A list of files in the manual: the unsafe way was the shortest. |
| When to reload | Each handshake reads the certificate file, through rustls's resolvers. | SIGHUP: a mount from fstab has no unit to signal. Polling: a benchmark has hundreds of networks in one process, and a certificate matters only in a handshake. |
| Where revocations live | A signed CRL, stored by each node, pushed by the command and polled at random. | Rows in the store: they would cross sites only while replication works, and a node needs them before it has replayed its log. The greeting: its 64 KiB would bound the list, and open connections would not learn. |
| Which list is newer | A strict superset. The command first unites its list with those of the nodes. | The CRL number or time: an authority restored from a backup would sign a "newer" list that reinstates a certificate. |
| Who checks the list | Our code, after the TLS handshake. | rustls's CRL support: it needs a new configuration for each list, closes no open connection, and gives the peer an alert in place of the certificate's name. |
| Start of validity | 1975 | The time of issue: a peer whose clock is behind would refuse a renewed certificate. |

None of the rejected options was built.

A wrong guess: checking one's own certificate (authority, role, expiry) inside the TLS setup. The test that a *node* refuses
a wrong certificate could then no longer present one. The check is now a separate step of the commands and of a reload.

## Handover on SIGTERM

A stopping node acts like one whose disk has stalled: it hands over its leaderships, and tells the other leaders that it
cannot lead. That needed one flag in `consensus`.

Twelve threads created files through one mount of a site of three while nodes stopped in turn, with the signals alternating.
This was a debug build on a busy machine (load average 89 on 32 cores). No call failed in either case.

| Signal | Slowest call in the next 2 s, three runs |
|---|---|
| SIGTERM | 45, 59, 65 ms |
| SIGKILL | 924, 953, 864 ms |

`dev down` stops all nodes at once, so no successor exists and each would wait for the timeout of 5 s. It kills them.

## The stored fixture

The first archive had 1.9 MB, of which 1.4 MB were the log entries of the 4,051 files that make a directory split. The
generator now deletes most of them, and pads the log with zeros until that segment is trimmed.
