# Hard links exposed private earlier content

Found by a model tester.

**Symptom.** `incomplete recover` of a public link gave content that had only been in a private directory.

**Cause.** The fix of F117 missed two paths: that command did not know the other links, and a `chmod` between the
removal of one link and the overwrite of another was not seen.

**Fix.** A file with links that the caller does not know counts as relocated. Changes of access count from the time at
which an earlier file left the path.

**Cost.** Only the owner and root can run `incomplete recover` on a file with several links.

**Test.** The case `hard_link_exposes_earlier_content`.
