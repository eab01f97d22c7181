# Retirement dropped a version whose name was taken

Found by a model tester.

- **Symptom.** If another file was named `NAME.recovered-INODE`, the command printed that path and saved nothing.
- **Cause.** The caller of `save_copy` ignored its `None`, as did the second attempt in the directory of lost files.
- **Fix.** `save_copy` takes a sequence of names, and uses the first free one.
- **Cost.** None.
- **Test.** `an_alternative_version_is_saved_although_other_files_have_its_name`.
