# A second opening hid the race of a private write

**Found by** a model tester. Each race takes three sites, and left a file with mode 644 that was written in a private directory. 0.4.0 publishes every write that races an opening.

**Cause.** The site of an opening rebuilds the path that the writer has seen, and took three shortcuts. The last two came from [the fix of concurrent openings](concurrent-openings-restrict-public-files.md).

| Case | Shortcut |
|---|---|
| `new_union_hides_race_with_opening` | It used the stored unions, without those that form in the cut of the write |
| `opened_member_hides_race_with_opening` | A third site's `chmod` of one member stood for all |
| `overruled_opening_publishes_racing_write` | It counted a concurrent opening that a private mode or a restriction had overruled at the writer's site |

**Fix.** The view has each member that the writer has merged, before or after the cut, and the homes report each member's register. A concurrent assignment replaces the former access
of its own member only, and only if it must have observed all that gave this access. The `FormerAccess` row names the unstable calls and the restrictions for that purpose.
The writer's own `chmod` of the member on its path still stands for all members, or `cp -a` would restrict the files that follow it.

**A wrong first version** stored only the sites of those calls. A model tester ran `install -d` at two sites: its `chown` changed nothing, but overruled the other site's opening, and public files were restricted
(`redundant_call_overrules_equal_opening`). A call now overrules an opening only if the writer has merged it, and not if the writer's own opening has followed it.

**Remains.** By reading: the row lacks an overruling call that a later one has superseded without a change of the access. And the writer's own opening counts as following all that its site had merged at the start of the cut.

**Cost.** The row grows by an ownership and a list that is usually empty. While a site is cut off, no call is stable, so more concurrent openings err on the safe side. Not measured.

**Tests.** The three cases, `opening_of_another_member_does_not_publish_a_write` and `overruled_opening_of_a_third_site_does_not_publish_a_write`.
