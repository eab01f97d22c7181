# A retirement emptied a file that had replaced the loser of a name clash

Found by a model tester.

- **Symptom.** `site retire` printed "now empty" for `NAME.conflict-SITE-ID`, although the survivor held its previous content.
- **Cause.** The history of a file has the name that it has claimed, so it was no occupant of the path with the suffix.
- **Fix.** The names from the history of the directory entries count too.
- **Cost.** None.
- **Test.** The case `replaced_suffixed_file_is_emptied`.
