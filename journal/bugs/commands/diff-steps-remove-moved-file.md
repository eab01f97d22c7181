# The steps that apply a diff removed a file before they moved it

**Found by** a model tester.

**Symptom.** After `mv a/b .; rmdir a`, the documented steps deleted `a` with the file in it.

**Cause.** They described a mapping of paths, which no sequence of system calls follows.

**Fix.** The manual has steps that a script can follow: remove or set aside the old paths, deepest first, and then build the new ones in the listed order.

**Cost.** None. The output is unchanged.

**Test.** `diff_steps_rebuild_later_tree` follows the steps on a local disk.
