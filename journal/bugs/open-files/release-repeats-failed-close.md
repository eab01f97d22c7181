# A failed `close` overwrote a later save

Found by a model tester.

- **Symptom.** `close` failed in a partition. Another mount then saved the file. After the heal, the refused bytes were written over that save.
- **Cause.** The kernel's `RELEASE`, and then the drop of the handle, each repeated the commit in the background.
- **Fix.** The release discards the edits of a failed `close`, like [those of a killed process](killed-call-takes-effect-later.md),
  unless the file has later edits or another writer on that mount.
- **Cost.** A program that ignores the error of `close` no longer gets two further attempts.
- **Test.** `tests/cases/failed_close_overwrites_later_save.py`. A lost quorum did not show it, because the repetitions then fail at once.
