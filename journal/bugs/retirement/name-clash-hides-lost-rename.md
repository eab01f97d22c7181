# `conflicts list` omitted the lost rename of a file that also lost a name clash

Found by a model tester.

- **Symptom.** Only the `name_clash` was listed.
- **Cause.** The log of moves has the name that the file claims. The client found another file there, and dropped the entry.
- **Fix.** The entry gets the file's visible path, as an access race does.
- **Cost.** None.
- **Test.** `name_clash_hides_lost_rename.py`.
