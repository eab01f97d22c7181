# A deleted file that does not fit at the first survivor blocks `site retire`

Found by a model tester.

- **Symptom.** A large file reached one survivor, and did not fit at the first. Its origin was lost during another write, and a user deleted the large file. `site retire` failed with "the disks of a chunk's replicas are full", and the lost file stayed unreadable, against P2. All live files fit, and no file was left to delete. This is a regression of 76f24460.
- **Cause.** `fill_lost_and_found` now saves that file, and `save_copy` first brings all its data to the first survivor. The error ends each round before any lost file is restored.
- **Fix.** That commit was undone. A further attempt must skip a version that does not fit, or save it at a survivor that holds it.
- **Test.** `tests/cases/deleted_file_blocks_retirement_at_full_site.py`.
