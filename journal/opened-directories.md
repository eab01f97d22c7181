# Writes that race the opening of a directory

## Problem

One site writes below a private directory, while another finds it empty and opens it. No record sees both calls, and a write does not know its ancestors.
[The first attempt](bugs/merges/widened-access-publishes-racing-write.md) searched the subtree at the writer's site. It restricted files that the caller had seen, and was removed.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The writer's site searches its own log after it has merged the opening | The log is trimmed once the other sites have the write, which can precede that merge. Holding it back costs every workload |
| Every site checks both orders in its merges | It alone shows the file nowhere. But each cut with an opening scans all writes that its site had not merged, which is quadratic in a catch-up |
| The opening states what its site had merged | The polls spread that vector late, and a new leader has none. That was the defect of the first attempt |
| **The site of the opening checks each cut that has not observed it** | Chosen. Every operation of a cut is new to that site, so no vector is needed for that direction, and each operation is checked once |

The other direction needs to know whether a write had observed the opening. The merge records of its origin say that exactly, and the coordinator already reads them to
choose the cut. One row for each origin keeps its last vector across failovers (`store/src/merge/cut_origins.rs`). Nothing new travels between sites, so writes of 0.4.0 are covered too.

The topology leader rebuilds the path that the writer has seen from the unstable rows of its own site: the `PathChange` rows of moves, and a new `FormerAccess` row for each change of access.
That makes second calls harmless, and a barrier that the writer never saw counts for nothing. The result is compared with the merged path as for any relocation.

A move into the opened directory counts as a write, unless the opening would have published the same content at its former name.

The first version also restricted what a writer had itself taken out of the private directory, which `repeating_an_undone_move_out_of_a_private_directory_publishes_it` caught. A move no longer counts
if the writer's site has moved that directory out of the same parent. The rule for lost moves then decides.
A model tester found [the same for a `chmod`, for a third site's calls and for unions](bugs/merges/concurrent-openings-restrict-public-files.md).

## Overlapping copies

`cp -a` and `tar` create a directory with mode 700, and open it at their end. If two sites do that, the files that the slower one writes while the faster one opens the directory
cannot be told from secrets. Only its own later `chmod` shows that they are public, so it must be able to undo what the merge has done.

| Option | Verdict |
|---|---|
| Ignore the barrier of a member that still has the mode of its `mkdir` | Not built. It publishes the secrets of two sites that have each created a private directory |
| The writer's `chmod` of the directory lifts the restrictions of the files | Not built. It needs a row for each file without an end of life. And it widens a file that its user has seen with mode 600, and may have relied on |
| Restrict any opened directory instead of the files | Not built. Nobody lifts that after a plain `chmod`, so it locks users out of what was published on purpose |
| **Restrict a union, if the writer sees it and has yet to open its own member** | Chosen. The union would have stayed private anyway, had the opening come before the merge of that member |

The restriction has the write as its only cause. Each `chmod` that opens a union to everybody lists its own timestamp as an observed cause, so it lifts those of its site in any order of delivery. Release 0.4.0 merges both operations alike.
As that lift is no opening that anybody checks, a union's restriction is no barrier for the writes of other sites: those are restricted as files.

The first version also took a public member for private if it had only recorded the access of its union, and so undid a `chmod` (`create_undoes_chmod_of_union`).

At first, any opening restricted the union, and any `chmod` lifted that. A model tester raced a `chown` with a write and a `chmod 700`: the new owner outlived the lift, and read the write
(`private_chmod_lifts_restriction_of_union`). Now both calls must admit everybody. Requiring an unchanged owner and group instead would have kept modes such as 750, but not the copies of root.
With that limit, three of twelve runs had restricted files: 4, 7 and 51. Their cause was not traced.

Three real copies with `cp -a` and three with `tar`, of 360 files from two sites at a round trip of 250 ms, left 1 to 47 files restricted without this rule. The first version restricted none of those, but up to 19 of the
40 files that the faster site wrote next. Both tools call `chown` first, which assigned the restricted mode and left no `FormerAccess` row. It leaves one now. Of twelve runs with two or three sites, one then had five restricted files, and the others none. Without the rule, each of the twelve had 1 to 86.

## Cost

Not measured. By the code:

- A change of who can search a directory, or of its owner or group, writes one more row.
- A merge runs on the topology shard whenever that has a change which an origin of the cut has not observed. It searches nothing more unless one is an opening.
- For about a round trip after an opening, merges take one more round, in which the data shards decode their part of the cut again. A write below a changed private path adds another.
- Each data shard keeps a copy of its file writes until the merge ends.

## What remains

- Other sites show the file until the restriction arrives. That takes a round trip, or as long as the site of the opening is cut off (`write_is_public_until_opening_site_merges_it`).
  If that site is retired first, nobody restricts the file. The second option would close this. In exactly that state the logs are not trimmed, so only its cost stands in the way.
  A `FormerAccess` row for each merged opening would close only the order in which the opening arrives first, and each site would add its own errors on the safe side. Neither was built.
- A writer's own opening cannot lift the restriction of a file that an earlier cut has brought (`copy_into_new_directory_restricts_public_file`). That concerns a copy into a directory that only one site has created, or that ends closed to some users, and a writer that had yet to merge the union.
  Until that opening, the state equals that of a secret in a directory that another site opens.
- A site that has opened a union, and then writes there while another site's write restricts it, does not count as having seen it private. Otherwise the job that follows the faster copy would get private files.
  A model tester met that leak in 3 of 1,100 random histories (`restricted_union_publishes_write_of_its_opener`).
- The same tester still saw restricted public files after some concurrent runs of `tar`, `cp -a`, `rsync -a` and `install -d`.
- By reading: a concurrent opening does not count while another site's narrowing of that directory is unstable, or its other change of the access was so at the opening. Nor does an equal move that is older than this site's and came in an earlier cut. Both err on the safe side.
- Edits that are saved after their site has merged the opening have observed it.
- An opening that commits while a merge is past its check acts as if it had followed that merge.
- A directory that its site has moved twice counts as seen in both former parents, which errs on the safe side.
