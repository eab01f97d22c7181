# A second opening hides the race of a private write

Found by a model tester. **Open.** The causes come from reading `namespace/src/merge/openings.rs`. Each race takes three sites, and leaves a file with mode 644 that was written in a private directory.

| Case | Cause |
|---|---|
| `new_union_hides_race_with_opening` | `create_view` lacks the members of a union that forms in the cut of the write. 0.4.0 fails too. |
| `opened_member_hides_race_with_opening` | `create_seen_view` lets the `chmod` of one member stand for all, although its site had not observed the other member. |
| `overruled_opening_publishes_racing_write` | It also counts a third site's opening that a concurrent private mode had overruled at the writer's site. |

The last two come from [the fix of concurrent openings](concurrent-openings-restrict-public-files.md). That fix stays, because without it two sites that run `cp -a` restrict hundreds of public files
without any fault, while 0.4.0 publishes every write that races an opening.

No fix was tried. An assignment should replace a former ownership only if it has observed that member's creation, and the assignments from which that ownership came.
