# Open files that another mount had removed took no room in a quota

**Found by** a model tester. [The limit for unlinked files](quota-is-exceeded-many-times.md) missed it.

**Symptom.** A job kept six logs open, and another mount removed each. They held 30 MiB under a quota of 10 MiB.

**Cause.** A buffer entered `unlinked_ids` when its own mount removed the file, or when it asked for its size limit. An idle file does neither.

**Fix.** It also enters when it adopts attributes without a link. The removal waits for that refresh of a running mount. A library client without a cache gets no refresh, so it learns of the removal at its next call on the file.

**Cost.** One more check for each refresh.

**Test.** The case `remotely_unlinked_files_bypass_quota`.
