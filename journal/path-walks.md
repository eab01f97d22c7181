# Path walks, traversals and absent names through a mount

## The problem

On five sites with five mounts each, `bench metadata --via mount` completed about 1,000 operations/s per site, against 15,000 through the
library. Tools that only read paid a round trip for each file, and a request for each absent name.

The benchmark itself had one thread with 12 calls in flight for each 1,000/s offered, so a mean latency above 12 ms failed any rate. It now has
one thread with 64 calls for each mount. All figures here, also those of 0.3.0, have that change.

## Walks through changing directories

The kernel checks a directory's permissions with `GETATTR`, before each lookup in it and again before each change. `stat` sends the same
request, and must show exact times. Any change of an entry recalls those, so each check cost a call to a node, and for a split directory a read
of every partition. That was half of all calls.

| Option | Result |
|---|---|
| Times that can be 140 ms old | Rejected: Python, git and make compare them. |
| New attributes in place of a recall | Not built. A directory here changes 25 times for each use by one mount, and the writer would still wait for all holders. |
| No `default_permissions` | Not built. The kernel would then walk cached names without any check, and the barrier of a recall would be lost. |
| `/proc/TID/syscall` | Not built. It cannot tell the checks on the path of a `stat` from its last step, and can wait for a timer tick. |
| **`/proc/TID/stack`** | Chosen. It shows whether `fuse_permission` has sent the request. A read takes 8 µs, and 9% of a busy mount's time. |

A check, and any lookup of a directory, now repeats the attributes that the kernel already has if the lease on the directory's owner, mode and
union confirms those. Such a reply has no timeout, so a `stat` always asks again. The names of kernel functions are no stable interface, so an
unknown stack gets exact times. A directory with 16 checks in 250 ms gets them too, because its kernel timeout then saves more than the call costs.
