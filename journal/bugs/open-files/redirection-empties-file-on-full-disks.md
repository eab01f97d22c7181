# A shell redirection empties a file on full metadata disks, and reports success

Found by a model tester. It is a regression of [a fix](truncation-is-refused-below-reserve.md), and worse than that bug, which lost nothing.

- **Symptom.** Below the reserve, `echo new > config` in bash or dash exits with status 0 and prints nothing. The file is then empty at all sites. Before that fix, it failed with `ENOSPC` and kept the old content. On a full local disk, the `write` fails, which the shell reports.
- **Cause.** `can_use_reserve` admits the truncation. The mount buffers the `write`, and only `close` gives `ENOSPC`, which shells ignore. That is within the promises, which cover no data before `close` succeeds.
- **Related.** `truncate` to zero gives `ETIMEDOUT` at once, where it gave `ENOSPC`, if its process has an unsaved append to another file.
- **Fix.** That fix was first undone. Now a client asks for the reserve only after a refusal, and then commits the next write of that file at once. So the `write` fails, as on a local disk.
- **Test.** `tests/cases/redirection_empties_file_on_full_disks.py`. It passes before that fix.
