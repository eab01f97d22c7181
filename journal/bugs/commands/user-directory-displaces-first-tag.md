# A directory of a user displaced the first tag

**Found by** a model tester, with `user_directory_displaces_first_tag`.

**Symptom.** The tags ended in `/.tags.conflict-SITE-ID`, where no command found them and nobody could delete them.

**Cause.** The commands looked only at `/.tags`.

**Fix.** They also use immutable directories with that conflict name, and `tag create` renames one back. Letting the immutable directory win the name would
change a merge rule under sites of 0.4.0.

**Cost.** `tag list`, `tag create` and an unknown name list the root.

**Test.** The case.
