# A retirement emptied a name with a conflict suffix although its earlier content had survived

Found by the mode `loss` of `tests/stress/file-data`.

- **Symptom.** The lost site had replaced `f.conflict-SITE-ID`, and the retirement left that name empty. The earlier content stayed under another name, so no byte was lost.
- **Cause.** A link stores the name that it claims, and only the entry has the suffix. The planner gave the suffixed name the times of the file's latest path in that directory. If the file had a second link
  there, as after two sites have given it one name, that path had not ended, so the file was no former occupant.
- **Fix.** It takes the latest path that has ended.
- **Cost.** None.
- **Test.** The case `retirement_empties_suffixed_link`.
