# `clone SOURCE/. TARGET` failed although all was copied

**Found by** a model tester.

**Symptom.** The status was 1 if TARGET had other files and another group.

**Cause.** Any change of the group counted as wider access to those files, and a kept ownership as a failure.

**Fix.** The group changes if no user gains a permission by that. Otherwise a clone lists TARGET as restricted.

**Cost.** None.

**Test.** `clone_into_directory_of_other_group_fails`.
