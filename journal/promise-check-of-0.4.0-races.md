# The promises of 0.4.0 under races between sites

A model tester checked release 0.4.0 on real processes and mounts, in three ways:

- **H**: two runs of the [promise checker](../tests/promise-checker/README.md) with all default workloads, on three busy cores: 107,970 records and 353,369 cases.
  Seed 9101 had two sites, with faults of nodes and mounts. Seed 9102 had three sites, with faults of nodes and partitions.
- **R**: a new checker of random histories at three partitioned sites with three mounts each: about 5,000 histories and 170,000 calls. Handles (appends, overwrites,
  mappings, `flock`, open file description locks, directory descriptors) race renames, links, unlinks, rotations, directory moves and removals. After each call, the site's tree must
  show exactly its effect. At the end, each saved record must remain unless its remover saw it. Variants had saves during merges, unsaved edits across merges, killed nodes and paused mounts.
  This checker is not in the repository.
- **D**: directed scripts and matrices of inputs.

"Held" means no violation in these runs. Each name after **Broken** is a script in `tests/cases`.

| Promise | How it was checked | Result |
|---|---|---|
| Saved writes are durable | H `durable_*`; R; D | Held in H and R. **Broken**: [`paused_writer_erases_renamed_copy`](bugs/open-files/paused-writer-erases-renamed-copy.md) |
| Without a quorum, a write is refused in time and has no effect. A retried call takes effect once | H `no_write_without_quorum`, `refusal_time`, `refusal_has_no_effect`, `append_once` | Held |
| With one node down, writes resume within 2 s | H `failover_time`, `writable_with_quorum` | No call failed. 16 calls missed 2 s, on busy cores (a known issue) |
| Empty and old disks, restarts, added and drained nodes, and rolling restarts | H | Held, with few faults of each kind |
| Signals, and calls of a process that has exited | H `no_effect_after_exit`, `interrupted_lock_*` | Held |
| The lag is an upper bound, `sync` covers the data, and writes become visible in time | H `lag_*`, `potential_loss`, `sync_covers_data`, `visibility_time` | Held. The lower bounds were weak, and no site was lost |
| Sites are independent, and a mount delays others only briefly | H `partition_latency`, `lease_delay`; D | 20 calls missed their limit, on busy cores (a known issue). **Broken**: [`removed_copy_leaks_delegation`](bugs/open-files/delegation-stays-on-removed-file.md) |
| Causal order and write order | H `causal_order`, `write_order`, `marker_follows_output`; D | **Broken**: [`revived_marker_precedes_data`](bugs/open-files/revived-marker-precedes-data.md), and once the symptom of [dropped output](bugs/open-files/outage-drops-output.md) |
| Atomic renames, unmixed and current versions, and close-to-open consistency | H `atomic_replace`, `no_blended_version`, `*_is_current`, `close_to_open`; R | Held |
| Convergence and valid trees | H; R for equal trees, link counts and `fsck` | Held |
| Descriptors of moved directories, and unions | H `union_*`; R with directory descriptors | Held |
| Name clashes, suffixes and racing attributes | H `conflict_suffix`, `racing_modes_intersect` | Held |
| Concurrent writes keep every version, also through an outdated handle | H; R; D | **Broken**: [`outdated_handle_erases_kept_copy`](bugs/open-files/outdated-handle-erases-kept-copy.md) |
| Revivals, calls on conflict copies, and handles of renamed, deleted or unlinked files | H; R | Held |
| Crossing moves, racing renames, hard links and saves with a backup | R, only for lost content and for valid, equal trees, not for the winner | Held |
| A read-only handle never reads an overwritten version | R; D | Held for remote overwrites. One lead remains: beside an idle writer, it keeps its version after its own mount has edited or removed the conflict copy |
| Delegations, evictions and shared mappings | H; R with paused mounts; D | **Broken**: [`opened_copy_kills_mapped_writer` and `removed_copy_leaks_delegation`](bugs/open-files/delegation-stays-on-removed-file.md) |
| `fallocate`, `O_TRUNC` and write-backs destroy no other save | H `edited_ranges_match` | Held |
| Locks and fencing | H `lock_*`, `range_*`; R; D | **Broken**: [`renamed_copy_loses_lock`](bugs/open-files/delegation-stays-on-removed-file.md) |
| Collection keeps the data of open files | D: 21 files of 5 MiB stayed open for 100 s after a remote delete or overwrite, and were then saved and read at isolated sites | Held |
| The content of snapshots, clones and tags; usage and `EDQUOT`; the verdict and counts of `status` | H | Held |
| Scale and speed | Not checked | |
| The loss of a site, slow links, and permissions (all clients were root) | Not checked | |
| All other promises | Not checked | |
