# An `io_submit` that appends to two files delays the changes of its mount by a minute

Found by a model tester, while reproducing the [known wait of 2 s](asynchronous-append-stalls-changes.md).

- **Symptom.** A process appended 200 kB to each of two `O_RDWR` files, ten times a second. The `mkdir` of another process took 60 s, and three
  did not end in 200 s. Without any `mkdir`, neither file was committed in 24 s, although that should take about 5 s.
- **Cause.** By reading: `io_submit` does not advance `syscw`, so each append counts as a continuation, and skips the pause of `wait_for_earlier_stores`.
  So `commit_group` keeps returning `AwaitsStores`, and each of its nine attempts waits 2 s in `wait_for_appends`. The two commit timers do the same,
  under the same locks. A `write` by the appender to any other file ended the wait.
- **Open.** No fix has been tried. All attempts of a barrier could share one deadline. `read_submitted_length` could add the lengths for each descriptor.
- **Test.** `tests/cases/batched_appends_stall_mkdir.py`.
