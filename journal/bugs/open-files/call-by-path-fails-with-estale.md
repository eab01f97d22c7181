# `open` or `truncate` of a path failed with `ESTALE`

Found by a model tester, in 3 of about 150,000 random calls.

- **Symptom.** The call failed while another site kept overwriting the file, and the mount had other handles of it.
- **Cause.** The kernel repeats a call once after `ESTALE`. `truncate` refused each attempt that a remote write had overtaken. And a lock could move
  the new handle of an `open` before its `O_TRUNC`, which then tried to move back, and used up that one repetition.
- **Fix.** The second attempt of `truncate` applies to the version of its lookup, as that of `open` does. A truncation that is part of the call which has
  opened its handle applies to whichever version the mount has.
- **Not confirmed.** A stress test of 40 s did not reproduce either race. The second cause follows from reading the code.
- **Test.** `truncation_by_path_reaches_overwritten_version.py`, and `a_move_does_not_outdate_the_truncation_of_an_open` in the client.
