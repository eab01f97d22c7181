# Retirement dropped the content before a fragment that was moved or deleted

Found by a model tester.

- **Symptom.** A lost site had recreated a directory and begun to rewrite a file in it. After a rename of either, or a survivor's `rm` of the fragment, the old content was in no file.
- **Cause.** The search for a smaller successor followed only the present directories of a path, and only files that still exist.
- **Fix.** Each step of the path follows every directory that has had the name since. A version that a survivor has deleted counts too.
- **Cost.** More files can be saved in the directory of lost files.
- **Test.** `tests/cases/lost_and_found_omits_rewrite_in_recreated_directory.py`.
