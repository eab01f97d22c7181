# A user deleted a tag of root

**Found by** a model tester, with `user_deletes_tag_of_root`.

**Symptom.** The owner of the source deleted the incomplete tree at another site, and the finished tag then disappeared.

**Cause.** The top belonged to that user before the record existed, and without a record its owner counted as the creator.

**Fix.** The record is created empty before the copy, and a deletion removes it after all files.

**Cost.** One more write for each tag.

**Test.** The case.
