# The refreshes of two mounts waited for each other for 10 s

Found by a model tester.

- **Symptom.** When 32 mounts touched and appended to one new log, all calls on it stood still for 10 s in about one round of 20.
  A trace of the leader showed hundreds of repeated reads by refreshes, and no eviction.
- **Cause.** A reply waits until the other mounts have served their refreshes after a merge, or after a change that can have been
  one. The read of a refresh is exempt, but the leader recognized it only while the *last* refresh of that mount was pending. A
  mount serves them concurrently, and the last can end first.
- **Fix.** Any pending refresh of the mount exempts the read. The case then passed three runs of about 80 rounds, where the three
  before had failed within 13.
- **Cost.** None.
- **Test.** `tests/cases/racing_creates_of_one_log_livelock.py`, and a unit test of the delegation machine.

The first guesses were a livelock of transactions, and a delegation that its holder did not know of, since 10 s is the write
lease. It is also the longest wait for a running watcher.
