# F111: retirement dropped content whose lost successor had been removed

Found by a model tester.

**Symptom.** The lost site ran `gzip input`, and a survivor deleted the unreadable `input.gz`. `site retire` then saved
nothing of `input`.

**Cause.** The times of lost writes came only from live files.

**Fix.** They also come from the versions that survivors have displaced. A local overwrite left no such row, so it now
records one while the overwritten data may be missing.

**Cost.** One row for such an overwrite. A repeated `site retire` can save a version in `/lost+found-SITE` that also has
a `.recovered-` copy.

**Test.** The cases `lost_and_found_after_cleanup` and `lost_and_found_after_overwrite`.
