# F85: `conflicts list` took a site's leaders away

**Found by** a model tester. Two sites created the same 5,000 names, with a common prefix of 150 bytes, in a union. `conflicts list`
then failed with `EIO`, and the site had no leaders for 15 s. `ls -l` did not finish.

**Cause.** Names that share 144 bytes are one name group. The list read and combined the whole group for each of its conflicts, and
yielded every 64. Each lookup of a suffixed name did the same, 128 times in one `LeaseNames`.

**Fix.** The list combines each group once per page. It reads in time slices, and combines a large group on another thread. A lookup
of an ordinary suffixed name reads two rows of each member, and a batch of leases omits the suffixed names of a union.

**Cost.** `ls -l` of a union takes one more call for each suffixed name.

**Tests.** `conflicts_list_stops_site`, `queries_return_bounded_parts_of_a_large_name_group` and `crdt/tests/model/name_groups.rs`.
