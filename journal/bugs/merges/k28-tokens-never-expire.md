# K28: a library client reaches a file below a directory that has become private

Found by a model tester.

- **Symptom.** A program that has looked up a file can open it by its inode number afterwards, if the file's own mode allows that.
- **Cause.** The token of an inode never expires.
- **Fix.** None is due. The library uses a plain inode number as a local program uses a working directory or an `O_PATH` descriptor, which
  also outlast a `chmod` of an ancestor, and it cannot tell when a program has dropped one. An expiry at the nodes would have to allow
  renewal by showing the token, and so binds no host. Without renewal, the saves of a paused mount would be refused. None was built.
  The rights of an open, which a token records too, are used only by calls on that handle.
- **Cost.** None.
- **Test.** `tests/cases/file_mode_applies_to_kept_token.py`.
  `a_handle_keeps_its_access_to_a_file_that_root_takes` shows that a new open, `read_file` and `write_file` obey the new mode.
