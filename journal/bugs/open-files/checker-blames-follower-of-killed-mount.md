# The promise checker blamed a reader for its killed mount's unsaved append

Found in a run of the promise checker at a load of 200.

- **Symptom.** `follower_reads_prefix` failed 10 times. A follower had read an append of its own mount, whose `close` then waited until that mount was killed 2.7 s later.
- **Cause.** A mount shows its unsaved edits to its own processes, and a kill loses them. The check allowed for faults up to the end of the read, and not for a later one.
- **Fix.** It ignores the last token of a read if that is of an append by the reader's mount which was never confirmed, was cut off by a kill of that mount, and is not in the final log.
  Every other token is compared as before.
- **Test.** The history of that run passes, and `--tamper` still detects a corrupted read in it.
