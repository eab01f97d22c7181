# A deleted tree delays the recovery of all lost files

Found by a model tester.

- **Symptom.** Users deleted a recent tree of a lost site, with 8,000 directories of one small file each. On a loaded machine `site retire` took 82 to 106 s, instead of 4 s. This is a regression of 76f24460.
- **Cause.** By the code, `fill_lost_and_found` saves one directory at a time, and resolves each path from the root. It precedes the restoration of every lost file.
- **Fix.** That commit was undone. A further attempt must save the directories concurrently.
- **Test.** `tests/cases/deleted_tree_delays_retirement.py`.
