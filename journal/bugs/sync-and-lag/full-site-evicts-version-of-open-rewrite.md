# A full site evicted the old version of an open rewrite

Found by a model tester.

- **Symptom.** After the loss of the writing site, only a fragment remained.
- **Cause.** The eviction did not ask which versions the rewrites keep.
- **Fix.** It applies the [same rule](../../write-activities.md) as the release of touches, and evicts nothing without the origin's open files.
- **Cost.** A site stays full more often.
- **Test.** The case `full_site_evicts_version_of_open_rewrite`, and `a_full_site_keeps_the_version_of_an_open_rewrite`.
