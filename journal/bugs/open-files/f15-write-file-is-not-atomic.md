# `write_file` committed an empty or mixed version

Found by a model tester.

- **Symptom.** A dropped call emptied the file, and two concurrent calls gave `BBAAAAAAAA`.
- **Cause.** It could suspend between its truncation and its write. It also created a new file empty.
- **Fix.** `File::replace_content` makes both edits in one poll, and a new file is created with its content.
- **Cost.** One more lookup for an existing file.
- **Test.** `a_dropped_write_file_leaves_no_empty_file`, `tests/cases/dropped_write_file_empties_file.py`,
  `tests/cases/write_file_mixes_contents.py`.
