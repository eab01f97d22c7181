# Racing creates of one file stalled for 10 s without a fault

Found by a model tester.

- **Symptom.** When 32 mounts created, touched and appended to one new log, `open` took 10 to 12 s, and once 29 jobs got
  `ETIMEDOUT`.
- **Cause.** A create locks the name and then the inode. A transaction that restarts queues for the contended lock first, which
  inverts that order. Both sides of each deadlock then waited equally long, up to 320 ms, and the losers kept refilling both
  queues.
- **Fix.** A restarted transaction waits only a quarter as long for a lock that its body takes before the one for which it has
  queued. So it loses those deadlocks, and joins the queue of the first lock. The slowest `open` of about 65 rounds then took 0.5
  to 0.7 s, in three runs on busy processors.
- **Cost.** A transaction that has waited for a merge gives up sooner on an earlier lock that is busy too.
- **Test.** `tests/cases/racing_creates_of_one_log_livelock.py`.

Those three runs had misled us: with more processors the case still stalled for 10 s, for a
[second cause](../open-files/refreshes-wait-for-each-other.md). So the gain of this change alone is not shown. The tester's trace of
unanswered creates, and the inverted order, are its evidence.

Letting holders of locks overtake waiters without any was rejected without a trial: first attempts would starve the restarted
ones, and telling them apart needs a new message. Giving up at once, not after a quarter, could starve a call that needs one lock
of a merge and one hot lock.
