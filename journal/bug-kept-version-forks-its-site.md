# A lock holder's conflict copy separated the writers of its site

Found by a model tester, as a lead.

- **Symptom.** A lock holder overwrote a remote version that it had not read, so that stayed as a conflict copy. A handle on another mount of
  the site then extended the copy, and the two writers missed each other's saves for good. No byte was lost.
- **Cause.** The commit kept the remote version by naming a base that does not exist. So the lineage did not lead from that version to the new one.
- **Fix.** The commit names its real base, with the flag `keeps_base`. It is ordered, rebased and checked against truncations like any other.
- **Regressions.** A model tester found two ways in which the kept version was still replaced. Another mount applied the editor's pending
  truncation without the flag, so such a truncation now delays only other truncations, and a line that is appended meanwhile ends in the
  copy (`append_during_truncation_drops_unread_version.py`). A first commit with equal content collapsed with the kept version, so the
  flag now outlasts it (`unchanged_first_write_drops_unread_version.py`).
- **Cost.** One byte in each commit call.
- **Test.** `first_lock_holder_forks_its_site.py`, `the_writers_of_a_site_stay_on_one_version_when_a_lock_holder_keeps_an_unread_one`.
