# `conflicts resolve --as new/` created the file `new`

**Found by** a model tester.

**Symptom.** The conflict copy got the name of the missing directory.

**Cause.** The command resolves the path to a directory and a name, which drops a final `/` or `/.`.

**Fix.** Such a path is refused, as by `rename`, unless it ends with `/` and a directory is moved.

**Cost.** None.

**Test.** `resolve_creates_file_for_missing_directory`.
