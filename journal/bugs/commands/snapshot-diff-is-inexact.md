# `snapshot diff` gave a wrong backup, and took a gigabyte

**Found by** a model tester, with `diff_omits_file_of_recreated_directory`, `snapshot_diff_corrupts_non_utf8_path` and `diff_of_deep_tree_takes_gigabyte`.

**Symptom.** A file that kept its path in another directory was not listed. Names that are not UTF-8 were mangled. 2,000 nested directories took 1.1 GiB in the
mount.

**Cause.** The comparison kept and matched whole paths, and the JSON had only their lossy text.

**Fix.** Entries are matched by inode, or by their matched parent and name. The mount sends a table of names, from which the command builds one path at a time.
`path_hex` and `old_path_hex` have the bytes.

**Cost.** The reply has a new form, so the command and the mount must be of one release. The deep tree took 4 MiB.

**Test.** The cases, and the replay in `admin/tests/cluster/interrupted_copies.rs`.
