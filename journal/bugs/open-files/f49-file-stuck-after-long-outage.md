# After a long outage, a file could never be saved on that mount

Found by a model tester.

- **Symptom.** After 20 minutes without a network, even new handles got `ETIMEDOUT`.
- **Cause.** A commit with an unknown outcome was resent before each later one, although the nodes had forgotten its request
  id.
- **Fix.** An expired commit fences the existing handles, and new ones start from the stored version. A new request id could
  have duplicated appends.
- **Cost.** The old handles fail with `EIO`.
- **Test.** `a_file_can_be_opened_again_after_its_commit_has_expired`.
