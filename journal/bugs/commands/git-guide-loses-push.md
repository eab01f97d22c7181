# The git set-up of the user guide lost a push in a partition

Found by a model tester.

- **Symptom.** Two sites pushed to `main`, and one ran `git gc`. Afterwards no branch reached its commit, and no conflict was
  listed.
- **Cause.** `git gc` moved that tip into `packed-refs`, so the loose file of the other site had no competitor, and git prefers a
  loose file.
- **Fix.** The guide sets `gc.packRefs false`, and has commands that unpack an existing repository.
- **Cost.** One file for each branch and tag.
- **Test.** `git_gc_at_one_site_hides_push` and `git_guide_keeps_pushes_of_packed_repository` in `tests/cases`, which run the
  commands of the guide.
