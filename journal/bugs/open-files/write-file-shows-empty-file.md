# `write_file` showed an empty file

**Found by** a model tester. While another client removed the file, about 1 read in 9 returned an empty file.

**Cause.** After its lookup, `write_file` opened the name with `O_CREAT`, which created an empty file if the name had gone.

**Fix.** It opens the inode of the lookup, or creates the file with its content, and repeats that if it loses a race.

**Cost.** None is expected. It was not measured.

**Test.** `write_file_shows_empty_file`.
