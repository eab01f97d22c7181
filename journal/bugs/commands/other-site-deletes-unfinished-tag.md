# Another site damaged a tag by deleting its unfinished tree

**Found by** a model tester, with `other_site_deletes_unfinished_tag`. Release 0.4.0 has it too.

**Symptom.** A cut-off site listed the tree of a running `tag create`, and `tag delete` removed it. Both commands succeeded. After the merge, the tag lacked
files or was gone.

**Cause.** `tag delete` accepted an unfinished tree of any site, although only the creating site knows whether the creation has failed.

**Fix.** Other sites refuse, and name the creating site, until that is retired. Any site can still finish an interrupted deletion.

**Test.** The case, and `another_site_deletes_an_unfinished_tag_only_after_the_retirement_of_its_creator`.
