# Two equal renames of a FIFO both succeeded

Found by a model tester.

- **Cause.** A FIFO [never got the alias](f47-renamed-fifo-is-another-pipe.md) that makes the kernel send the second `rename`.
- **Fix.** It gets one if `/proc` shows that the thread is in a `rename`. No alias gets an entry timeout, so the next path walk replaces it.
- **Still open.** Processes that the mount cannot trace.
- **Test.** `tests/cases/equal_renames_of_fifo_both_succeed.py`: 0 of 300 rounds instead of 31.
