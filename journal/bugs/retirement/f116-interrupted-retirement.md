# F116: an interrupted retirement emptied files that it never printed

Found by a model tester.

**Symptom.** After five interruptions, a quarter of the emptied files were in no output.

**Cause.** A file was printed after its commit, and a later run cannot tell that a restored file has lost a version.

**Fix.** Each file is printed before its commit, once in a run.

**Cost.** The next run prints a file again if its commit did not happen.

**Test.** The case `interrupted_retire`.
