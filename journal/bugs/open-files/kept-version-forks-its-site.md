# A lock holder's conflict copy separated the writers of its site

Found by a model tester, as a lead.

- **Symptom.** A lock holder overwrote a remote version that it had not read, so that stayed as a conflict copy. A handle on another mount of
  the site then extended the copy, and the two writers missed each other's saves for good. No byte was lost.
- **Cause.** The commit kept the remote version by naming a base that does not exist. So the lineage did not lead from that version to the new one.
- **Fix.** The commit names its real base, with the flag `keeps_base`. It is ordered, rebased and checked against truncations like any other.
- **Regressions.** A model tester found two ways in which the kept version was still replaced. Another mount applied the editor's pending
  truncation without the flag, so such a truncation is now committed at once, and readers can see the empty file
  (`append_during_truncation_drops_unread_version.py`). Letting others append to the base instead dropped the truncation
  (`append_cancels_editors_truncation.py`). A first commit with equal content collapsed with the kept version, so the
  flag now outlasts it (`unchanged_first_write_drops_unread_version.py`).
- **Open.** The next save of that mount then leaves a copy even if another mount has rewritten the file (`equal_save_forks_later_local_write.py`,
  expected to fail). Ending the flag at a rebase would drop the unread bytes if that mount had only appended. A flag for each handle
  [dropped them too](equal-save-lets-editor-drop-unread-version.md), and was undone.
- **Cost.** One byte in each commit call.
- **Test.** `first_lock_holder_forks_its_site.py`, `the_writers_of_a_site_stay_on_one_version_when_a_lock_holder_keeps_an_unread_one`.
