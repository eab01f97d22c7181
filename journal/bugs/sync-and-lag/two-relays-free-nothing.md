# A site behind two relays never freed discarded versions

Found by a model tester.

- **Symptom.** It kept all that the origin deleted.
- **Cause.** The request for the origin's open files passed [only one relay](relayed-site-frees-nothing.md). So did the collector's request for its leases. The origin also counted as cut off, which stops the window.
- **Fix.** A relay passes each request on to the sites that the earlier ones do not reach, and any path of sites counts as contact.
- **Cost.** One more call to each third site in each pass while the origin does not answer.
- **Test.** `a_site_behind_two_relays_frees_a_deleted_file`.
