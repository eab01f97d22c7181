# `tar --sparse` archived zeros for a mapped file

Found by a model tester.

- **Symptom.** It did not read a file whose `st_blocks` was 0.
- **Cause.** The count omitted the stores that had not been written back.
- **Fix.** A node that can have dirty pages reports at least one page. Its first fill expires the attributes.
- **Cost.** A mapped file of holes has one page of blocks while it is open.
- **Test.** `tests/cases/sparse_tar_archives_zeros.py`.
