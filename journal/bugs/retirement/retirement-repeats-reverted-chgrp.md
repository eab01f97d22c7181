# A retirement repeats a `chgrp` that the user has reverted

Found by a model tester. It is a regression of [a fix](retirement-undoes-other-calls.md), but rarer than that bug and no worse: it takes the same race and a second call.

- **Symptom.** A user runs `chgrp 77` within 10 ms of the printed line, and restores the group 0.4 s later. In two runs, 16 and 10 of about 200 files of mode 640 ended in group 77. A reverted `chmod u+x` returns too.
- **Cause.** The first call reaches the lost inode, and the second the replacement. `derive_changes` detects the second only by a changed value.
- **Open.** Take over a group or new bits only if the ctime of the replacement is still that of the end of `transfer_links`.
- **Test.** `tests/cases/retirement_repeats_reverted_chgrp.py`. It passes before that fix.
