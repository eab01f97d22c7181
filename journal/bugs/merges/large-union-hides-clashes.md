# `conflicts list` omitted the clashes of large united trees

**Found by** a model tester. 30 s after 10,000 directories had united, the command succeeded and omitted 4 to 9 of 40 name clashes.

**Cause.** A job indexed 64 unions however small they were, and the list stopped waiting for the index after 2 s.

**Fix.** A job indexes up to 512 small unions. The list fails rather than omit any.

**Cost.** `conflicts list` can fail for some time after very large trees unite or separate.

**Test.** `large_union_hides_clashes`.
