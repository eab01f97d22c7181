# An `open` of a mapped file took 1.6 or 3.2 s

Listed as a known defect of 0.2.0.

- **Symptom.** Five of 1.1 million reads in long runs of the history checker.
- **Cause.** Inferred, and not reproduced. The checker's mounts map a file every 1.6 s, so the reads probably waited for a
  claim that its client did not know of, until that client's next watch. Two paths could leave such a claim: an attempt of an
  open that ran after the release, and a ticket that was granted before an error.
- **Fix.** The leader refuses recently released tokens, and the client releases an undecided ticket. A refresh no longer
  waits for a claimant, which could be waiting for its lock.
- **Cost.** None.
- **Test.** `an_attempt_that_its_release_has_overtaken_claims_nothing`. The runs of 30 minutes were not repeated.
- **Attempt.** Eight processes each mapped a file every 1.6 s, while a second mount kept reading them. On 0.2.0, without faults, the slowest of
  389,573 reads took 0.05 s. So no case shows the defect, and the fix is unconfirmed.
- **Second attempt.** The same with 16 files for 130 s, while a random node was paused for 0.3 to 1.5 s about every 4 s, so that attempts were
  repeated. The slowest read took 0.9 s of 56,017 on 0.2.0, and 1.0 s of 54,058 on 0.3.0. Each slow one ended within 0.7 s of a pause.
