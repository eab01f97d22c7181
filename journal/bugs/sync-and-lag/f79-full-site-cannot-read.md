# A site with full disks could not read remote files

Found by a model tester.

**How it showed.** Reads of 900 kB took up to 40 s, or gave `EIO`.

**Cause.** The coordinator dropped a fetched chunk when its write failed.

**Fix.** For a reader it keeps the chunk in its cache.

**Cost.** Such a chunk crosses the link again once it has left the cache.

**Tests.** `a_full_site_reads_remote_data_and_notices_when_space_is_freed`; the case `full_site_cannot_read_remote_file`.
