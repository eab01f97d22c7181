# A busy claimant delayed other mounts' reads

Found by a model tester.

- **Symptom.** A read of 7 bytes took up to 30 s while another mount opened and closed the file with `O_RDWR` every
  millisecond.
- **Cause.** The claimant waited for 3 ms without a write-back or a release, up to 300 times.
- **Fix.** It stops once the kernel's queue has been empty four times.
- **Cost.** None.
- **Test.** `tests/cases/busy_claimant_delays_stat.py`.
