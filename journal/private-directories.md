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

## Checks

`exposure_histories.rs` computes who can read each content from paths and modes alone, after every call and merge of a random history.
Its first oracle reported two seeds of about 35, in which one site had moved a directory into another that a second site published. Those
follow from the documented limit, and the oracle was corrected. It then passed seeds 0 to 353. In seed 354, a file had been moved into a directory
that a second site published, and out of it again, while a third wrote it. By reading, that is the same limit, so the oracle now remembers
former ancestors. That seed could not be replayed, because a history depends on the code. Without restrictions, the default seeds fail.

A wrong guess cost some time: the first tests showed no restriction at two of three sites. The test helper had waited 4 s for a merge, and
a stream whose request a partition has dropped continues only after 10 s.

## Open points

- **A subdirectory that leaves a directory while that becomes private** still takes the other site's writes along
  (`moved_subdirectory_stays_private`). No record sees both calls: one changes `d`, and the other `d/s`. Files are covered, because a write
  names its directory. The check itself fits the existing steps, as a relocation from the former parent. Finding it is the cost. When the move
  arrives second, the merge must look for an unobserved change among the ancestors of the former parent. When it arrives first, the later
  change must look for unstable moves below itself. By estimate a fifth of all moves have such a concurrent ancestor move at the firm's peak, and all do in a
  catch-up. So the topology shard would have to know the private directories, to discard most of them in memory. That adds it to each such
  `chmod`, and needs a backfill.
- A site that merges a lost move late restricts it if the losing directory has become private in the meantime. That errs on the safe side.
- A writer of a file with over eight links names only the first link's directory. If that is private, a racing `ln` restricts the file
  although another link is public.
