# Chunks that are mostly overwritten

## Problem

A file of 32 MiB takes 198 to 243 MiB after random overwrites of 12 times its size (`overwritten_data_is_never_freed`). A commit packs 256 scattered pages into one chunk,
and the last extent that refers to it keeps all of it. The bug is open.

## Options

None was built. The factors are estimates for pages of 4 KiB.

| Option | Why not |
|---|---|
| Rewrite a range of 1 MiB once it has over 64 extents | That happens after 32 page writes, so a database writes and ships 8 times its bytes, and snapshots keep that too. One cold range still keeps its chunks. |
| Rewrite a range once its chunks have 4 times its size | The chunks are shared with other ranges. A large file would reach that after 4 page writes, which is a factor of 64. |
| After each full pass, measure the live share of each chunk, and rewrite those under a half | The factor is about 2, but one `fsync` reads the whole tree and can rewrite half of a disk image. A chunk that a clone or snapshot shares would be stored twice. |

The last option is right as a background job of the site. That must publish a version which no user wrote, without a conflict with a writer at another site, so it needs a new merge rule.
