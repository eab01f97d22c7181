# A rename revives a deleted file in an opened directory (open)

Found by a model tester, with random races.

- **Symptom.** One site runs `rm project/keys; chmod 755 project`. Another runs `mv keys keys.old` there, while the directory is still private to it. After the merge, any user reads `keys.old`, although no site had it in an open directory.
- **Cause.** It was not traced. By reading, `namespace/src/merge/openings.rs` ignores a rename within one directory, although that rename can revive a file. A racing `ln` or append is restricted.
- **Fix.** None was attempted. To restrict each such rename would also close files that the opening site has meant to publish, so the check must know that this site had unlinked the file.
- **Test.** `rename_revives_file_in_opened_directory` is expected to fail. Its control uses `ln`.
