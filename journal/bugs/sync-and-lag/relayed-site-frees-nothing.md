# A site behind a relay never freed discarded versions

Found by a model tester.

- **Symptom.** With one link cut, a site kept all that the origin deleted, although a third site relayed the operations.
- **Cause.** It needed a direct answer of the origin about its open files.
- **Fix.** After a failure, it asks through the third sites. A path over two relays is not tried.
- **Cost.** One call for each shard and third site in each pass while the origin does not answer. Not measured.
- **Test.** The case `relayed_site_never_frees_data`, and `a_site_behind_a_relay_keeps_the_version_of_a_rewrite_until_the_close`.
