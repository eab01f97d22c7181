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
- **A third regression.** Any next save of that mount then left a copy, even after another mount had rewritten the file
  (`equal_save_forks_later_local_write.py`). The flag belonged to all handles of the mount. An equal commit now ends it, and marks the content as
  unread again for the handles that had set it, so only their next overwrite keeps the base. The flag stays if a further edit is already running
  or unsaved. Ending it at a rebase would drop the unread bytes after an append (`append_after_equal_save_keeps_unread_version.py`).
- **Cost.** One byte in each commit call.
- **Test.** `first_lock_holder_forks_its_site.py`, `the_writers_of_a_site_stay_on_one_version_when_a_lock_holder_keeps_an_unread_one`.
