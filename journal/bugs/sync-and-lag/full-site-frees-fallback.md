# A full site freed a file's fallback between `rm` and the next save

Found by a model tester, as a gap in the fix of F73.

**How it showed.** A job deleted a file and saved it again 14 s later, repeatedly. No version reached the full site, and
retirement emptied the file.

**Cause.** A full site kept old content only for the names of incomplete files. While the path was absent, it had none.

**Fix.** A name that was removed within the retention time counts too.

**Cost.** A full site keeps the earlier files of a name for as long as that name is removed every 30 s, up to their normal release.

**Test.** `full_site_frees_fallback_between_rewrites`.
