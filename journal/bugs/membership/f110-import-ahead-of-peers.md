# F110: an imported site held operations that it could not relay

Found by a model tester.

**Symptom.** If the source of an import was lost while a third site lagged, `site retire` never finished and the
survivors diverged. An import also stopped the relay around a broken link.

**Cause.** The new site counts its snapshot as merged, but has no log below it. It was still chosen as the holder of a
final cut, and as a relay.

**Fix.** `import_site` activates the site only when every active site has merged the vector of the snapshot. An idle
source ends its streams at its last write, below the snapshot, so the import also advances its watermarks. Copying the
untrimmed logs was not tried: it would need a new stored import step.

**Cost.** An import waits for the slowest site, and cannot finish during a partition. One new message.

**Test.** `an_import_ends_only_when_every_site_has_merged_its_snapshot`, and the cases `retire_import_source` and
`relay_after_import`. The latter asserted a backlog after the import, which the fix excludes; it now asserts it before
the import.
