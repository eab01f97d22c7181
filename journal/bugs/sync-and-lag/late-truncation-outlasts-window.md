# A handle that truncated its file long after the opening kept no old version

Found by a model tester.

- **Symptom.** After the loss of the site, only the header of a rewrite remained, although its handle was still open.
- **Cause.** A handle kept only the versions that were discarded within 30 s of its opening.
- **Fix.** The client also lists the handle's first and last truncation as openings. Keeping all discards of an open inode would never free a rotated log.
- **Cost.** The other sites keep what the owner has discarded around those two times, until the close. Not measured.
- **Test.** The case `late_truncation_leaves_only_fragment`, and `a_discarded_version_stays_while_a_handle_that_has_truncated_it_late_is_open`.
