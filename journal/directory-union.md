# United directories

Concurrent `mkdir`s of one name make one directory. This records how that is stored, and where it differs from the reference model of the rule.

## Storage

| Option | Result |
|---|---|
| Rows keyed by a site-local container | A separation moves a member's rows, so it is unbounded after a partition, and every shard needs the mapping |
| Rows keyed by member, with names assigned by the union | Uniting or separating rewrites every clash, and two runs of one job clash in every file |
| Rows keyed by member, named as if alone, and overlaid when read | Chosen. Separating 700 + 700 clashing files writes 2 entry rows |

An overlay needs all members on one shard. So a directory's shard is a function of its parent's and of its first name, and the
members are split together. Split beside unsplit members would have cost a round in each lookup.

A site keeps returning the member that it showed first (the *handle*), and only the inode number follows the oldest member.

| Problem | Rejected | Chosen |
|---|---|---|
| A local `mkdir` races a merge of its name | Detect unions on the data shards: two rounds for each nested level | A lock on (parent, name), in the request that `mkdir` already sends to the topology shard |
| Listing clashes inside unions | Scan every union for each `conflicts list` | An index, rebuilt in bounded steps after a union changes |
| Finding directories of one name | One B-tree: 5 to 13 µs more per `mkdir`, 152 bytes per directory | An index in the parent's node: 2 to 5 µs more, 162 bytes |

The last row is from `measure_topology` with 4 million directories, three alternating runs, on an overloaded machine. Separating
10,000 nested unions took 94 to 144 ms there, without yielding.

`scripts/test-scale DIRECTORY union 100000` (500,000 entries from five sites, 15 nodes on 4 shared cores, one run): the longest
create during the merge took 1.29 s, against 1.30 s in an ordinary directory. Median lookups took 633 against 623 µs, and creates
1,757 against 1,695 µs. An earlier run, at a load average of 110, failed the limit of 2 s with 3.4 s against 3.6 s, and so did one
at `bad5582` on 3 cores at a load of 105, with 4.9 s against 4.8 s. A lookup or create takes two messages in either directory.

## `chmod` after `mkdir`

The class is fixed by `mkdir`. That left `git --shared` broken for two users, since it creates 2755 and then sets 2775. It also
gave one user both directories if two ran `mkdir -m 775 d; chmod 700 d`.

| Option | Result |
|---|---|
| Every `chmod` replaces the class | One user's directories separate when one site is ahead, so a site's own path vanishes during `cp -a` |
| Ignore the owner below a set-group-ID parent | Without the `chmod`, one user loses write access to their directory |
| `chown` and `chgrp` replace it | The same, for `cp -a` and `tar` as root. They stay racing changes |
| Separate private members only if their owners differ | Removing one would unite the others, which the excerpt of an `rmdir` cannot see |
| A change to a private class counts at once; one to a shared class, once every directory of the original class has it | Chosen |

It travels in a pin just above the `mkdir`, so it loses to every rename and join. Only those two changes
send it, because it takes the topology shard. A local call cannot unite directories, so the pin is omitted if the other one
has already arrived; `docs/limits.md` has that race. It stays open, because between its two calls git's directory equals one that
its user means to keep unshared:

| Option, by reasoning | Result |
|---|---|
| Unite 2755 with another user's 2775 at once, as the stricter | If no `chmod` follows, the other user has lost write access. With two such members, nobody may run the `chmod`. |
| Let the `chmod` unite its empty directory | Helps only if that is the older one, which needs a pause of a WAN delay between the calls. The newer has lost its name, so the `chmod` misses it. |
| Hold a merge back while a clashing `mkdir` is recent | A timer in every merge, which narrows the window and does not close it |

## Members with different owners or groups

The newest change used to give the union its owner and group. So `mkdir -m 700 n; chown USER n` at one site handed USER what another
site had written into its own `n`.

| Option | Result |
|---|---|
| `chown` and `chgrp` replace the class | Each user keeps their own files, but the members of `tar` or `cp -a` as root separate while one site is ahead, and that site's paths fail. Joined members would still need another rule. |
| The same, only for an empty directory | A merge between `mkdir` and `chgrp` leaves a suffix although all sites ran one script. |
| Check each entry against its own member | The kernel and the client check one set of attributes per directory. |
| The greatest access that no member denies, with root as the owner of last resort | Chosen. Equal scripts converge without a conflict, and different ones fail closed and are listed. |

A creator counts as a member of the group, as the class already assumes, but the target of a `chown` does not. So an assignment
records where its owner comes from. That also solves two users' `chmod 700`, one on the union and one on their own member: the first
passes its owner on to the other member, where the newer call would have won everything. Letting the member's own user win was rejected,
because the first can have written into that member's subdirectories since.

## Pins of collection

Collection pins a popped directory so that the deleted destination of its move can be purged. It used the pin of a user's call, which
stores the visible name. Inside a union that renamed the member's entry row, and changed the parent's mtime and the digest after
convergence (seed 54235). The pin's newer timestamp did the same to the loser, if the popped directory was the winner of a clash.

| Option | Result |
|---|---|
| Hash what a listing shows, or leave names out | Two digests to change, and the mtime would miss a pin that does change a name |
| Skip such pins | Tombstones stay until a user resolves the clash |
| Retract the popped placement | It can have popped a newer one, and sites have pruned by that |
| The pin repeats the literal name and the timestamp of the claim | Chosen. Its plan has no entry, state or union, which the random histories check for every popped directory. |

## Differences from the model

- The planner keeps a revived handle alive when it loses its last child, so that a path keeps its inode.
- Of 9,200 random histories run in both, one differed. A suffix pin raced a join of the same member. The model gives a
  transaction a later counter than its operations, which put the join's horizon above the `mkdir`; here the two are equal, and the
  newer pin won. Either order is a valid result.
- Of 5,984 more, one differed: a write to a file in a revived directory makes that live in the model, and so decides a later clash.
  Here a write reads no directory. Another 598 histories and the 50 scenarios without a one-way merge agree through real mounts.
- A rename of a union against one of its oldest member is not improved. It is listed as a lost rename.
