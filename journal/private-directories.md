# Races that take content out of a private directory

## The problem

One site ran `mv public/d private/d` and wrote a secret there, while another ran `mv public/d public/e`. The newer rename won, and
everybody could read `public/e`. Undone crossing moves, racing links and revivals did the same. Three earlier fixes had each chosen a better
name for a revived file, and the last one caused a new leak. No choice of name can work, because the safe name may be in no tombstone.

The rule is that a merge never lets more users read content than could where it was written. It must also lock nobody out after a lost
move between open directories, because the firm has hundreds of those a minute.

## Options

| Option | Result |
|---|---|
| Show `mode & 0700` whenever a file is revived in another directory than its writer's | A prototype passed the four revival cases. It cannot tell a private directory from an open one, so it could not be extended to lost moves |
| Mask at first, and lift the mask once a site has compared the directories | Not built. Every ordinary lost move would lock users out for a moment |
| Each move records the nearest private ancestor, which lookups pass down | Not built. A working directory keeps an outdated value after its ancestor has moved |
| Each move reads the modes of its ancestors | Not built. It adds about ten header reads on other shards to 15% of all calls |
| The merge that finds a race compares the two directories | Chosen. A call reads nothing more, and a merge with such a race takes one more round between the shards |

## How it works

`crdt/src/exposure` has the rules, and `namespace/src/merge/exposure.rs` the steps. Each write, link and directory move carries what its
site had merged of the record. That tells a deliberate `mv private/f public/` from one that has raced a write. The record stores nothing of it.

The comparison uses the tree at the time of the merge, so sites can decide differently. Each site therefore publishes what it has restricted,
and restrictions only accumulate. The same mechanism makes sites identical if one has merged a race before its upgrade.

A restriction is identified by the timestamps of the racing operations, and not by the time at which it was found. Otherwise a site that
was cut off for 12 hours would restrict the file again, long after its owner's `chmod`.

If the owner of the object could not enter the private directory, root becomes the owner. Giving it to the owner of that directory would let
a user read anybody's file of mode 600, by moving it at two sites.

A site that merges a cycle together with a later rename of the popped directory sees nothing popped. So a call that places a restricted
directory repeats the restriction in its own transaction.

Writes no longer emit `RecordLiveLinks`. Its interpretation had to stay, because sites have stored entries under the names that it gave.

## A subdirectory that leaves meanwhile

One site makes `d` private and writes below `d/s`, while another moves `s` out of `d`. No record sees both calls. The same hole was behind a
lost or undone move whose destination became private only after a site had merged the race. The check fits the existing steps, as a relocation from
the former parent. The problem is to find the pair, in either order, at every site and before the merge commits.

| Option | Result |
|---|---|
| Only the site of the private write checks, and publishes its restriction | Not built. The other sites would show the content until that arrives |
| The topology shard knows which directories are private | Not built at first. A [cache of their barriers](catch-up-regression.md#the-fix) now filters the search |
| Each merge walks up from all unstable moves | Not built. In a catch-up, that is every move of 12 hours, in each merge |
| Read the former parents from the placement stacks | Rejected. A site retracts its oldest unstable placement after four moves, which can be the one that another site still shows |
| A row for each departure and each narrowing, until it is stable | Chosen. A departure walks up, and a change walks down. The mean subtree is as large as the mean depth |

A subtree that is larger than the number of rows is not walked: the merge checks all rows instead.

The search must also exclude the local calls that run during the merge. The first version took the shared lock of each visited directory. That made a
rename of an ancestor wait for every merge of moves below it, which `move_does_not_wait_for_a_merge_of_moves_below_it` caught. The locks are now of
their own kind, which only departures and narrowings take. Requesting them while the plan was applied cost each move a fifth round trip, so they
travel with the excerpt.

A restriction is a narrowing too. Its rows have the timestamps of its causes. With the time of its publication, a site that returns after 12 hours would have raced
every deliberate move out of that directory.

The cost of the search is not well measured. `measure_topology_shard` with 30,000 directories and calls, half of them moves, ran four times each way, in a debug
build on a busy machine. A merged operation took 7.6, 20.0, 12.7 and 8.4 µs of the leader's event loop with the search and its rows, and 7.9, 16.0, 8.3 and 8.5 without.

## Edits that are not yet saved

A mount keeps writes for up to 5 s. If a remote move of their file arrives meanwhile, their commit has observed the move, and no site found a race
(`unsaved_private_write_stays_private`). The merge now treats a delegation that is not idle as a racing write. An idle one does not count, or a deliberate `mv` just after
`close` and `sync` would be restricted. Only the writer's site can find this race, so each write of a restricted file repeats the restriction in its own transaction.

## A move that is undone and then restored

The parent of a popped directory depends on all records of its cycle. So one site can show `d` in `x`, and write there, while another has the same
record of `d`, and shows it elsewhere, because it also has a move that breaks the cycle. To that site the writer has observed the move of `d`, so it found no
race (`restored_move_keeps_private_write`). The case makes `x` private after the undoing. Working through it gave four more leaks of one cause:

- `x` was private all along, so there is no narrowing at all.
- The site whose move was undone moves `d` again before it has the cycle. No site restricted `d`, so this leak was permanent.
- That site moves a subdirectory out of `d`.
- A site moves an undone directory, while the mover's site makes the undone destination private, and then merges the cycle and that move together.

| Option | Result |
|---|---|
| A narrowing omits the undone moves below it from its context | Not built. It covers none of the four |
| A site reports an undone move before its next narrowing | Not built. A write needs no narrowing, and would overtake the report |
| Each site looks for the cycles that any subset of the moves could form | Not built. Retracted placements hide some, and sequential moves would count too |
| The merge pins what it pops, so that no move is restored | Not built. It changes the move rule, and makes the tree depend on when sites merge |
| The merge that pops a directory publishes its parent, in its own transaction | Chosen. Only a merge that changes a cycle pays for it |

`namespace/src/merge/undone_moves.rs` has the rule. A report changes no record, so the tree is the same with and without it, and restrictions spread as
before. Merges had published nothing but their merge record. The report has the same timestamp, so no cut has a later write without it. That timestamp
exists only at the commit, hence `JobStep::set_commit_hook`. One from step 1 would be too early: a site that has merged through it can still lack the merge.

The last of the four needs no report. A move or pin of a popped directory names the popped destinations in its context, and is a departure from each.

## Checks

`exposure_histories.rs` computes who can read each content from paths and modes alone, after every call and merge of a random history.
Without restrictions, the default seeds fail.

Its first oracle was loosened twice after failing seeds, for content in a directory that another call opens. A second model reviewed that. The reason
was right: a `chmod 755` on a local disk also publishes what was put there a moment before, and the only other rule would let no busy directory ever be opened.
But the oracle excused too much. It accepted any opening of any directory that had ever been above the file, even if a barrier in between remained, and
any move of an ancestor, which was the leak of the previous section. Now a call must have put the content where the user was excluded, and each barrier that
excluded the user must have been removed by a call whose own site had that barrier.

The reviewer's first version asked that one site had given the user access all the way. It passed seeds 0 to 116. In seed 117, one site moved a directory of
mode 750 out of a private one, while another ran `chmod 755` on it. Each call removes one barrier on purpose, and both orders give that result on a local
disk, so the oracle now adds openings up. That version passed seeds 0 to 11 and 100 to 169.

A later review kept that sum, and removed two excuses that the rule does not give. A move out of one private directory had also excused what another
site wrote after moving the directory into a different one. And a `chmod 755` had counted for ever, although a `chmod 700` had followed it. A second
workload consists mostly of directory moves. The first version of this oracle asked that one move removed all barriers. It rejected 4 of 380 such histories.
In the three that were read, one site had taken a directory out of two private ones in two deliberate moves, so the removals now add up. No other history of those, or of 312 of
the first workload, failed. The default seeds also pass without the reports of undone moves, whose leaks only the tests of `exposure.rs` show.

A wrong guess cost some time: the first tests showed no restriction at two of three sites. The test helper had waited 4 s for a merge, and
a stream whose request a partition has dropped continues only after 10 s.

## Open points

- A site that merges a lost move late restricts it if the losing directory has become private in the meantime. That errs on the safe side.
  So does a deliberate move out of a private directory that races a move or a narrowing of any directory above it.
- A writer of a file with over eight links names only the first link's directory. If that is private, a racing `ln` restricts the file
  although another link is public.
- Operations of formats 1 to 3 have no context. [What replaces it](bugs/merges/upgrade-exposes-private-write.md) leaves two short exposures.
- A deliberate move out of a private directory is restricted if it races the report of an undone move above it. So is an undone directory
  that a site merges together with its restoration and a later deliberate move. Both err on the safe side.
