# An unlink inserted one `Displaced` row twice

Found by the simulator: seed 461 at `8857f11` with the patch of `ea3f975`.

- **Symptom.** The debug assertion "inserted key exists" failed.
- **Cause.** An unlink placed a remaining link of the file again. Both operations have one time and one inode, and so one row key.
- **Fix.** `84daee7` records only the last displacement of that inode.
- **Cost.** None.
- **Test.** None was added for the seed, which passes at `e0f8f6c`.
