# A follower split appends in the saved log

Found by a model tester.

- **Symptom.** With `a+` writers and followers on two mounts, one line was saved inside another.
- **Cause.** After [the fix for `tail -f`](f38-tail-skips-appends.md), a read held a page while it waited for a commit,
  which waited for the second part of an append, which needed that page. The commit's timeout split the append.
- **Fix.** A read into the page cache does not commit an unfinished cached append. The watch of a claim no longer counts as
  the thread that opened the file.
- **Cost.** None.
- **Test.** `tests/cases/reader_splits_append.py`.
