# `sync` succeeded without its version at a full site, and in a backlog

Found by a model tester, as gaps in the fix of F63.

**How it showed.** A `sync` that waited for a checkpoint succeeded once the job deleted or truncated it for the next one.

**Cause.** A full site counted the version as unobtainable. In a backlog, the scan had not reached the truncation, so the site
took it for that of another site, and skipped the version.

**Fix.** A full site abandons only a barrier. A later write of the origin in the rows counts as its replacement.

**Cost.** Such a `sync` to a full site fails at its timeout, and holds the site's position until 10 s later.

**Tests.** `sync_passes_full_site` and `sync_passes_rewrite_in_backlog`.

**Rest.** A file that was deleted and purged before the scan reached its deletion was still skipped (`sync_passes_deletion_in_backlog`). A second
scan now finds replacements up to 80,000 versions ahead of each queue, and a version whose replacement it has not reached is fetched. So in a
longer backlog of one shard, deleted files can cross the link.
