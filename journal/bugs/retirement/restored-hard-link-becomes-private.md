# A restored file with links in several directories is readable only by its owner

Found by a model tester.

- **Symptom.** A file of mode 644 with links in two public directories had mode 600 after `site retire`.
- **Cause.** `ln` displaces nothing, so retirement cannot tell whether a link is newer than the old content. It assumes that the content was private.
- **Fix.** Open. The present modes of the directories do not prove that the content was ever readable, and a wrong guess would publish it.
- **Cost.** None.
- **Test.** `tests/cases/restored_hard_link_becomes_private.py`, which is expected to fail.
