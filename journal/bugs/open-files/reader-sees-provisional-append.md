# A follower can see an `a+` append at a provisional offset (open, but rarer)

Found by a model tester.

- **Symptom.** Beside an `O_RDWR | O_APPEND` writer, a reader of the same mount got that writer's line where the saved log
  has another mount's. The saved log is right.
- **Cause.** The kernel copies such an append into its pages before it tells the mount, and a running read needs no request
  to see it.
- **Fix.** Partial. While another thread follows the file, each such append is committed before it returns, and an
  invalidation drops the pages before it raises the size. The case failed after 20 appends without that, and after 1,300 or
  not in 7,500 with it. Also waiting for running reads before a rebase did not end it. Direct I/O would, but the kernel then
  refuses `MAP_SHARED` on those handles. With the page cache no fix is possible: the writer takes its offset from the kernel's size, a reader's
  refresh then raises that size and fills the page, and the writer copies its bytes there. The reader can see them before the mount gets any request of the writer.
- **Cost.** One commit for each followed append, and one more notification for each invalidation.
- **Test.** `tests/cases/reader_sees_provisional_append.py` fails in some runs.
