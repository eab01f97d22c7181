# `status` called a finished retirement unfinished during an import

Found by a model tester.

**Symptom.** It asked to retire a site again while its replacement fetched data.

**Cause.** The fix of F115 read the complete position, which is empty until an import has all its data.

**Fix.** The merged position counts for an importing site.

**Cost.** None.

**Test.** The case `rebuild_reopens_retirement`.
