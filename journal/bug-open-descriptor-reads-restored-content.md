# A descriptor that is open during a retirement reads restored private content

Found by a model tester.

**Symptom.** The restored file has mode 600, but a user who had opened its public, lost version reads the earlier
content.

**Cause.** The retirement commits into the same inode, and a handle keeps its access.

**Fix.** Open, and not tried yet. The content needs a new inode that replaces the file under all its links, and only if
no user has written it meanwhile.

**Test.** The case `open_descriptor_reads_restored_content`, which is expected to fail.
