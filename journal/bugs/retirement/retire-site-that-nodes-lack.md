# A retirement stopped halfway at a site that the nodes did not know

Found by a model tester.

- **Symptom.** `site retire` of a lost site and an added one failed with a false cause, after it had frozen the first.
- **Cause.** A node whose cluster file lacks a site refuses the request to retire it, which the command took for a missing leader.
- **Fix.** The command checks every survivor before its first change, and names the cause.
- **Cost.** None.
- **Test.** `tests/cases/retire_site_that_nodes_lack.py`.
