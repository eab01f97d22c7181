# A mount read a remote effect, and then the old content of its cause

Found by a model tester.

- **Symptom.** One of 61,164 cases of `write-order` in a 30-minute history of `e0f8f6c` with seed 1, on an overloaded machine. The stale read took 0.3 ms, directly after the first read of the effect. One 55 ms later was right. The reading site had no node fault, and another mount of the writing site saw the right order.
- **Cause.** Unknown. The mount had read the cause 212 ms earlier, which suggests a cached value or page that the merge had not yet invalidated.
- **Fix.** Open.
- **Cost.** None.
- **Test.** None. Eight polling readers did not reproduce it in 30 s.
