# A full site stays full beside a file that is rewritten continually (open)

Found by a model tester. A regression of the fixes of [F73](f73-full-site-frees-fallback.md) and of the [deleted input](full-site-frees-deleted-input.md).

**Symptom.** With 24 MiB of live files, disks of 160 MiB stay full, also after the writer has stopped, and `sync` fails. The lag is reported.

**Cause.** A full site keeps all earlier versions of an incomplete file until it has the current one, for which they leave no room. They do not
count as freeable either, so the site can judge that freeing a deleted file makes no room.

**Attempt, undone.** The site freed a version once it held a later one of the file or path that was no fragment, and the incomplete versions that all shards had passed.
The case passed, and so did eleven of twelve workloads in the simulator; in the last, the lag grew until the writer stopped. But the rule freed the only fallback in two ways:

- It took a fragment for whole if its next commit only updated a header.
- It knew a file only by its last name. A tester lost a synced file that two updates had passed through one backup name.

A version that tracked each former path and each move of a directory passed the tests of both. By reading, it still took a fragment for whole if its next commit
kept none of its chunks. A site that stays full is better than a freed fallback. A safe rule needs the writer to mark the versions that it has closed.

Rejected on paper: freeing every incomplete version. A running transfer would lose its first chunks and still succeed, and so would a `sync`.

**Tests.** The case `full_site_keeps_deleted_file_beside_rewrites` is an expected failure. `a_full_site_keeps_the_newest_whole_version_beside_the_fragments_of_a_rewrite`,
`a_full_site_keeps_a_fallback_whose_backup_is_replaced` and the case `full_site_frees_fallback_of_shared_backup_name` guard against those losses.
