# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what went wrong. Entries
describe the code as it was when they were written. [The manual](../README.md#documentation) describes it as it is.

## The tree and its merge rules

- [The move rule, and its incremental form](move-rule.md)
- [Namespace rows](namespace-rows.md)
- [United directories](directory-union.md)
- [Calls on a deleted member of a union](removed-members.md)
- [The times of a directory after a merge](directory-times.md)
- [Racing changes of owner, group and mode](access-races.md)
- [Races that take content out of a private directory](private-directories.md)
- [Writes that race the opening of a directory](opened-directories.md)
- [Permissions](permissions.md)
- [Two leads that were ruled out](access-leads.md)
- [Listing and resolving conflicts](conflict-commands.md)
- [Garbage collection and lost sites](garbage-collection.md)
- [Deep trees and large file records](deep-trees.md)

## Transactions, consensus and storage

- [Transactions inside a site](transactions.md)
- [Consensus and the shared log](consensus-log.md)
- [Restarts that may have an old disk](restart-verification.md)
- [A crash beside a dead node](replica-exclusion.md)
- [A restart during a partition: a design that was removed](restart-during-partition.md)
- [Moving leaderships off a slow node](slow-nodes.md)
- [Two histories of one origin](second-histories.md)
- [Running adjacent protocol versions together](protocol-ranges.md)
- [Storage engine](storage-engine.md)
- [Free space for merges](merge-space.md)
- [Damaged tables](damaged-tables.md)
- [Torn sectors, failed syncs and bad sectors](disk-faults.md)
- [Transport and runtime](transport-and-runtime.md)
- [Event loops](event-loops.md)
- [Refusing queued calls within 15 s](refusal-time.md)

## Replication between sites

- [Replication and the site-wide merge](merge-protocol.md)
- [Storing and removing a backlog](backlog-storage.md)
- [Inbox frames, staged rows and long turns](inbox-frames.md)
- [Sorted runs, table readers and shared history](sorted-runs.md)
- [The cost of a merged call](cost-of-a-merged-call.md)
- [Overload](overload.md)
- [A saturated event loop](saturated-loops.md)
- [Flow control between sites](wan-flow-control.md)

## File data, history and recovery

- [File data](file-data.md)
- [Chunks that are mostly overwritten](partly-dead-chunks.md)
- [Fencing chunk writes by membership](fencing.md)
- [Which versions to fetch, and in which order](fetch-order.md)
- [Keeping what a remote change displaces](displaced-content.md)
- [History rows](history-rows.md)
- [Recovery points](recovery-points.md)
- [Successors at other paths](successors-at-other-paths.md)
- [Completeness from the site's own rows](completeness-from-rows.md)
- [Write activities in place of successors](write-activities.md)
- [Retirement from history](retirement-from-history.md)
- [Named snapshots](snapshots.md)
- [Clones and tags](clones-and-tags.md)
- [Restorations and copies that destroy and expose nothing](safe-copies.md)
- [What a later `chmod` protects in a snapshot](snapshot-permissions.md)
- [Filesets, quotas and the writing site](filesets.md)

## Open files and the mount

- [Open files in the client library](open-file-library.md)
- [The open-file layer of a mount (`crates/vfs`)](open-file-layer.md)
- [The leader's side of file delegations](delegation-leader.md)
- [Passing a change to the kernels of other mounts](refreshes.md)
- [The calls that a mount makes on itself](control-descriptors.md)
- [Stores that are lost before Linux 6.2](lost-stores.md)
- [Pages that the kernel zeroes](zeroed-pages.md)
- [Cache coherence](cache-coherence.md)
- [File locks, signals and untrusted clients](file-locks.md)
- [Working directories that another mount moves or removes](working-directories.md)
- [Old kernels, old C libraries and 32-bit programs](old-hosts.md)
- [Open files and the kernel's caches](open-files.md)
- [The kernel's pages, and shared mappings](page-coherence.md)
- [The order of unsaved writes and other changes](write-order.md)
- [Which version a writer edits after a remote write](remote-version-views.md)
- [Wrong answers that a FUSE mount cannot prevent](kernel-limits.md)
- [A reader beside a writer or a running program](readers-beside-writers.md)
- [Zeros in the read of a preempted thread](preempted-readers.md)
- [Edits that outlive their last handle](kept-edits.md)
- [Changes by a job whose lock is lost](lost-locks.md)
- [Reads into a mapping whose pages are dropped](pinned-pages.md)

## Operating a cluster

- [Membership within a site](membership.md)
- [Adding a site](added-sites.md)
- [Founding a site, and restoring from a backup](founding-and-restoring.md)
- [Certificates and planned restarts](certificates.md)
- [Monitoring](monitoring.md)
- [A deployment from the manual alone](first-deployment.md)
- [Writes beside dead nodes, and racks](spare-nodes-and-racks.md)
- [Hard mounts](hard-mounts.md)

## Speed

- [Baseline](baseline.md)
- [The firm's peak](firm-peak.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Scaling](scaling.md)
- [Measuring one site with few machines](feed-benchmark.md)
- [Merge speed](merge-speed.md)
- [Overlapping the stages of a merge](merge-pipeline.md)
- [Overlapping merges, and the size of their cuts](overlapping-merges.md)
- [Large cuts: lock sets, sorted runs and the worker pool](large-cuts.md)
- [The catch-up of five sites](five-site-catch-up.md)
- [Catch-up became slower than in 0.3.0](catch-up-regression.md)
- [The decay under sustained load](sustained-load.md)
- [History that expires without being rewritten](history-expiry.md)
- [The waits of the topology shard](topology-waits.md)
- [The topology shard](topology-shard.md)
- [Merges on a second copy of the topology](topology-worker.md)
- [The apply path](apply-path.md)
- [Directory calls](directory-calls.md)
- [The CPU cost of a local call](local-call-cost.md)
- [Where the time of a local call goes](local-calls.md)
- [Log and network batching](log-and-network-batching.md)
- [Event loops that work in cycles](event-loop-cycles.md)
- [A budget for messages](message-budget.md)
- [Commits and round trips for small files](small-files.md)
- [Speed of the file data path](data-path-speed.md)
- [Compression of file data](compression.md)
- [Creates beside large writes](upload-queue.md)
- [File data on several threads and disks](parallel-data-path.md)
- [Collection of file data at the firm's size](chunk-collection.md)
- [Latency through a mount](mount-latency.md)
- [Nodes that poll for a serial caller](polling-nodes.md)
- [The requests behind a call through a mount](mount-requests.md)
- [Tools that write through a mount](writing-tools.md)
- [Path walks, traversals and absent names through a mount](path-walks.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Checking answers and trees](checking.md)
- [Checking the promises on real processes](promise-check.md)
- [The promises after the speed work of 0.5.0](promise-check-after-speed-work.md)
- [The promises of 0.4.0 under races between sites](promise-check-of-0.4.0-races.md)
- [Faults of other file systems](field-cases.md)
- [Closing the known defects](known-defects.md)
- [Leads without a test](open-leads.md)
- [Leads about nodes that needed no change](leads-about-nodes.md)
- [Leads on open files](leads-of-open-files.md)
- [Review of the replaced tests, and of the bugs called unfixable](review-of-replaced-tests.md)

## Single bugs

`bugs/` has one note for each bug, with its cause and fix, in a directory for each area:
[certificates](bugs/certificates), [commands](bugs/commands), [disks](bugs/disks), [locks](bugs/locks), [mappings](bugs/mappings), [membership](bugs/membership), [merges](bugs/merges), [names and permissions](bugs/names-and-permissions), [open files](bugs/open-files), [replication](bugs/replication), [retirement](bugs/retirement), [sync and lag](bugs/sync-and-lag).
