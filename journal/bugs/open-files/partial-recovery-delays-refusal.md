# A call was refused after 20 s if an outage ended in steps

Found by a model tester.

- **Cause.** The lookup of a `mkdir` waited 8 s and succeeded. The next request of that system call then had its own 12 s.
- **Fix.** The time for which a thread's path walk has waited counts toward the timeout of the calls that it makes in the next 250 ms. They keep a fifth of it, for a failover.
- **Cost.** The kernel does not tell where a system call ends, so the thread's next one can fail sooner too.
- **Test.** `tests/cases/partial_recovery_delays_refusal.py` ends after 12.2 s instead of 20.8 s.
