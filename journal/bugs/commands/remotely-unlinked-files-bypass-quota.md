# Open files that another mount has removed take no room in a quota

**Open. Found by** a model tester, with `remotely_unlinked_files_bypass_quota`. [The limit for unlinked files](quota-is-exceeded-many-times.md) misses it.

**Symptom.** A job kept six logs open, and another mount removed each. They held 30 MiB under a quota of 10 MiB.

**Cause** (by reading). A buffer enters `unlinked_ids` when its own mount removes the file, or when it asks for its size limit. An idle file does neither.

**Possible fix,** not tried. Add the buffer when a refresh shows that it has no link. The next file can still grow before that refresh arrives.
