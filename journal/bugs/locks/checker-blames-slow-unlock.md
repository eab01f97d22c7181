# The promise checker took a slow unlock for a lock that was left behind

Found in two of six runs of the promise checker, two at a time on 4 cores.

- **Symptom.** `interrupted_lock_is_free` failed although `--ignore-timing` was given.
- **Cause.** The rule fails any `flock` that waits 2 s without a fault. In both runs, the other client held the lock, and its unlock took 2.7 and 3.0 s.
- **Fix.** A wait of which a recorded holder accounts for over 1 s is reported as `holder_delay_interrupted_lock`, which is a time limit. Without `--ignore-timing` it still fails the run.
- **Test.** Both histories pass with that option, and `--tamper` still detects the rule.
