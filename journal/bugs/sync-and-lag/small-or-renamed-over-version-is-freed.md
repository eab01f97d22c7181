# An open rewrite kept no small version, and none that it was renamed over

Found by a model tester.

- **Symptom.** After the loss of the site, only the header of a running job remained of a synced file.
- **Cause.** The release of touches ignored versions without chunks, and took each file that is renamed over another for whole.
- **Fix.** Each ended version that is not empty counts. The rename of an open file counts as an opening.
- **Cost.** Loads of small files are now [scanned for rewrites](../../write-activities.md) too. Not measured.
- **Test.** `a_version_without_chunks_stays_while_its_rewrite_is_open` and `a_version_stays_while_the_file_that_was_renamed_over_it_is_open`.
