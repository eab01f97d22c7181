# An opening publishes the names in a subdirectory that has raced it (open)

**Found by** a model tester. One site created a subdirectory with a file and a symbolic link in a private directory, which another site opened. The file was restricted, but its name and the link were readable. 0.4.0 restricts none of them.

**Cause.** `ContentChange::from_operation` takes a move of a directory, but no `mkdir`.

**Why it stays.** Adding `mkdir` is a small change, and was not built. A `chmod` does not lift a restriction that it has not observed. So each directory that a `cp -a` or `tar -x` creates during
[another site's opening](../../opened-directories.md#overlapping-copies) would stay private, with all that is written there later. Names in a directory that existed before cannot be protected in this way at all.

**Test.** `opened_directory_publishes_racing_names` is expected to fail.
