# An import was complete without the versions that its source had freed

Found by a model tester.

- **Symptom.** `sync` to an added site succeeded, and a file that was replaced during the import had no version there.
- **Cause.** The source kept only the versions of its log. The added site treated a freed one as done.
- **Fix.** Each site pins its tree when a site is added, until that has settled a point. A version that no site holds makes the points so far unobtainable.
- **Cost.** The data that is deleted during an import stays until its end, also on full disks.
- **Test.** The case `sync_after_import_passes_replaced_file`.
