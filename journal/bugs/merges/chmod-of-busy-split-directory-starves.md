# `chmod` and `touch` of a busy split directory starved

**Found by** a model tester. With 20 mounts that create files and log writes of 25 ms, `chmod` of their directory timed out.

**Cause.** The call needs the header lock of every partition. While it held one, it waited at most 20 ms for another, which is less
than one create holds it.

**Fix.** That wait doubles with each restart of the transaction, up to 320 ms.

**Cost.** A deadlock between two calls that have already restarted takes longer to end.

**Tests.** `chmod_of_busy_split_directory_starves` and `chmod_of_a_busy_split_directory_gets_all_its_locks`.
