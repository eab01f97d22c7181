# A write failed right after `accept-loss` had succeeded

**Found by** the case `second_accepted_loss`, in 3 of 8 concurrent runs on four cores.

**Cause.** The command returned 1.5 s after its decision, and two shards elected their leaders after 1.6 s. The write failed within 1 ms: by reading,
an earlier call of the mount had just timed out, and had started a refusal period.

**Fix.** The command waits up to 10 s for the leaders, and 0.5 s for the mounts to find them.

**Cost.** That wait.

**Test.** `second_accepted_loss`.
