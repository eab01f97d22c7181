# A survivor skipped a hidden version that a late rename revealed

Found by a model tester.

- **Symptom.** A conflict copy had no data at one survivor, and `status` was healthy.
- **Cause.** The hidden versions of a retired site were never fetched.
- **Fix.** They are skipped only when all other survivors have answered that they lack them.
- **Cost.** A retirement waits for those answers.
- **Test.** The case `survivor_never_fetches_revealed_version`.
