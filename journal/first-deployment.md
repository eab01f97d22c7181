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

## Under systemd

That trial had no running systemd, and no `/dev/fuse` for ordinary users. A second one had two Debian 12 guests with their
own kernel, under QEMU's software emulation: a node with a data disk, and a client. The other eight nodes of the three sites
were plain processes on the guests' isolated network.

These worked as written: both units, the fstab helper, both forms of an ordinary user's mount, a reboot of each guest, a
retirement, a new authority, a reinstall and a purge. A writer had no failed call during a rolling restart and the
replacement of the disk.

| Problem | Change |
|---|---|
| systemd tries an fstab entry once, so a client that boots before its site needs `x-systemd.automount`. With that option the mount hung until its timeout: autofs admits only the mounting process group, which the background process had left. | The process leaves the group after mounting. The manual recommends the option. |
| The unit waits for a missing data disk only because fstab lists it. | The manual says so. |
| The manual did not say what to do after the death of a mount's process. | It does. Under autofs, `mount` then repairs the mount but reports that it exists already. |
