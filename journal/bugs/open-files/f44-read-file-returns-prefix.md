# `read_file` returned a prefix

Found by a model tester.

- **Symptom.** It returned 631 of 668 bytes while another client rewrote the file.
- **Cause.** It took the size first, and the read then moved to a newer version.
- **Fix.** It reads to the end of whichever version it gets.
- **Cost.** None.
- **Test.** `tests/cases/read_file_returns_prefix.py`.
