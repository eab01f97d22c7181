# A deployment from the manual alone

The trial used only the README, `docs/` and the Debian package, in a minimal Debian 12 root. Three sites of three nodes and
one client machine per site each had their own network namespace and file system. It covered fstab mounts, an ordinary
user, conflicts, `status`, the web page, renewal, revocation, a rolling restart, an empty disk, a cut-off site, retirement,
`node add`, `node remove`, and a purge and reinstall of the package. No step lost data.

| Problem | Change |
|---|---|
| A site was cut off, retired and revoked, as the runbook said. With the link back, it still accepted writes, because the revocation kept it from hearing of its retirement. | The runbook stops its nodes first. The product still cannot tell such a site. |
| A revoked client made one node log 132 rejections in 25 s. An unreadable renewed key logged a warning per handshake. | Each cause is logged once (rejections: once a minute). |
| `status` suggested `site retire` without the required `--cluster`, and as the only action for nodes that had never started. | It names the option, and first asks whether the nodes run. |
| With two nodes of a new site started, `status` said that a shard needs two of three. | It says that a new site needs all nodes. |
| For a cut-off site, the verdict spoke of shard leaders, and of "up to 0 tombstones". | It says that no node is reachable. |
| Logs named nodes `NodeId { site: SiteId(0), index: 1 }`, and a normal stop printed a link to the TLS library's manual. | Node names, and "connection closed by the node". |
| A key or data directory that belonged to root gave only "Permission denied". | The message names `chown`. |
| `conflicts list` did not mention `conflicts resolve`. | It does. |
| The page showed 9.02 MB where `status` showed 8.60 MiB. | Both use binary units for sizes. |
| Every command needed `--cluster`. | `PANDOFS_CLUSTER`. |
| The manual lacked where the data disk goes, how to create a user's directory, what a purge keeps, and that each site needs an administrator's certificate to run `status` while cut off. It had a needless `chown` after each renewal. | Rewritten. |

A default of `/etc/pandofs` for `--cluster` was rejected: a command copied from the status of a test cluster, such as
`site retire`, would then act on the machine's real cluster.

Not tried: the units under a running systemd, which only passed `systemd-analyze verify`; and a mount by an ordinary user,
because `/dev/fuse` was root's alone. Both forms of that mount failed with a message that names the device.
