# Two files could have one number with `--inode32`

Found by reading the documented limits.

- **Symptom.** `cp`, `diff` or `tar` could take them for one file.
- **Cause.** The 32-bit number was a function of the 63-bit one.
- **Fix.** The mount remembers the numbers that it has shown, and gives the later of two colliding inodes another.
- **Cost.** One table entry for each inode that such a mount has shown.
- **Test.** `colliding_inodes_get_distinct_and_stable_narrow_numbers`.
