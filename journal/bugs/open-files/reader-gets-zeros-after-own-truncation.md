# A read that raced a truncation of its own mount returned zeros

Found by a model tester.

- **Symptom.** 249 of 4,960 reads of a log had zeros, as did 21 of 60 reads of a file that was not cached.
- **Cause.** The content shrinks before the commit, and the kernel's size only with the reply. Until then the kernel ignores the end of file in a short read, and pads it.
- **Fix.** A short read into the page cache waits until the truncating thread has taken the new size.
- **Limits.** The wait ends after 2 s, because a truncation can need that page. A slower commit still gives zeros, as a model tester showed with `slow_truncation_gives_reader_zeros`.
- **Cost.** Such a read waits for the commit of the truncation.
- **Test.** `reader_gets_zeros_after_own_mount_truncation` and `cold_reader_gets_zeros_from_own_mount` in `tests/cases`.
