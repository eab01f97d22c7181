# F86: a newer `chmod` undid a racing `chown`

**Found by** a model tester, from a limit in the documents. Root gave a file to another user, and the former owner ran `chmod u+x` at a
cut-off site. After the merge, the former owner had the file back.

**Cause.** Each call assigns the owner, group and mode together, and the newest gave the owner and group, whether it had changed them or not.

**Fix.** Each assignment carries the timestamps of the newest changes of the owner and of the group in its causal past. The newest
change of each wins, so neither a `chmod` nor a `chgrp` undoes a `chown`, even one that a `chmod` at its own site has superseded.
Modes are intersected as before.

**Cost.** An inode whose owner or group has changed stores up to two more timestamps. Operations of earlier releases have none, and so
merge as they did, whenever a site merges them.

**Tests.** `chmod_undoes_chown`, and `ownership_is_the_strictest_combination_of_the_concurrent_assignments`, whose oracle has the new rule.
