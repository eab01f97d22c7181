# A full site stayed full beside a file that was rewritten continually

Found by a model tester. A regression of the fixes of [F73](bug-f73-full-site-frees-fallback.md) and of the [deleted input](bug-full-site-frees-deleted-input.md).

**Symptom.** With 24 MiB of live files, disks of 160 MiB stayed full, also after the writer had stopped. A deleted file was never freed, and `sync` failed.

**Cause.** A full site kept all earlier versions of an incomplete file, until it had the current one, for which they left no room. They did not
count as freeable either, so the site judged that freeing the deleted file could not make room.

**Fix.** Earlier versions are no fallback once the site holds a later one of the file or path that is no fragment (`content_collector/superseded.rs`).
That alone left a site on a slow link full of abandoned transfers. So it also frees the incomplete versions that all shards have passed.

The first version took a fragment for whole if its next commit only updated a header. One with at most half of the file's greatest size now stays a fragment.

Rejected on paper: freeing every incomplete version. A running transfer would lose its first chunks and still succeed, and so would a `sync`.

**Cost.** A round of a full site probes the earlier versions of its incomplete files. Retirement cannot save a superseded version that such a site has freed.

**Limits.** With room for 3.5 versions of a file that was truncated for each rewrite, the lag grew until the writer stopped. A version
of over 32 extents counts as a fragment if the next one is larger.

**Tests.** `a_full_site_frees_a_deleted_file_and_superseded_versions_beside_rewrites`, `a_full_site_keeps_the_newest_whole_version_beside_the_fragments_of_a_rewrite`;
the case `full_site_keeps_deleted_file_beside_rewrites`.
