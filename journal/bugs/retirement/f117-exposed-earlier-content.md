# F117: recovered content was more readable than it had been

Found by a model tester.

**Symptom.** A user overwrote a confidential file, and then opened its directory or changed its group. `incomplete
recover` and `site retire` gave the old content to other users.

**Cause.** Only a move counted as a change of the directories above a version, and the old group bits were applied to
the new group.

**Fix.** A version is for its owner alone if an ancestor has a newer assignment of its ownership. Under another group,
both classes get only what both had. Under another owner, content that not everybody could read goes to root.

**Cost.** Any `chmod` of an ancestor after the lost write, even a harmless one, makes the restored file private.

**Test.** The case `earlier_content_is_exposed`.
