# Deep trees and large file records

## Depth

Renames can nest a tree to any depth. At 10,000 levels, an unrelated `mkdir` at another site took 3 to 5 s; it now takes 0.1 s.
A search for every walk found these, each quadratic. The tests count accesses to the topology at depths of 10,000 and 20,000.

| Where | Cause | Now |
|---|---|---|
| Pruning one record | The walk restarted at the directory for each ancestor | It continues from the top |
| Pruning many records | Each resolved all its ancestors | One resolution per horizon is kept |
| Restart, and committed rows | Each record walked to the root | One batch, whose walks share their paths |
| `rm -r` of revived directories | Each `rmdir` hid and revived all ancestors, and locked them | Counts rise before they fall |
| Many cycles on one path | The walk restarted after each pop | Only the popped directory walks on |
| Many pops on one cycle | Each pop stored all members | They are one entry of the pop log |
| The list of conflicts | Each built its path and its ancestors | One pass per page; a path that no system call accepts is shortened |
| `..` in `readdir` | It fetched the whole path, and all directory conflicts | `GetParent` |

One move still costs steps in proportion to its depth, and so does each page of conflicts. A history in which each pop leads back
through a long path that an earlier pop bypassed is still quadratic; link-cut trees would solve it, and were not built.

## Links and versions

Every call rewrote a record with all its links: a `link` wrote 14 KiB at 10 links and 631 KiB at 1,000, over three replicas.
It now writes 5 KiB at both. Versions had rows already, but each `stat` read all of them.

| Option | Result |
|---|---|
| Rows for links, all loaded | Constant writes, but each `stat` reads up to 1,024 rows |
| Rows chained by link id | An insert by another site needs a search for its predecessor |
| The record keeps its first link and a count; a change loads the links that it names | Chosen. The merge rules run unchanged on the loaded part. |

The first link names the conflict copies, so removing it loads the next with one limited scan. A write skips the other versions
if an index by content shows that it hides none. A tombstone lists only the newest observed version of each site.

**Left.** Copies of one site are numbered from the newest, so a new one renames the others. Removing the first link pins every
copy, at a cost in CPU that is quadratic in their number.
