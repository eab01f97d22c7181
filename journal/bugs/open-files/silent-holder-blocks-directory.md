# A paused mount blocked a directory of another mount

Found by a model tester.

- **Symptom.** Beside a `stat` of a file that the paused mount had open with `O_RDWR`, a create in its directory took 14 s.
- **Cause.** The lookup waited for the holder's stores, and the kernel holds the directory's lock during a lookup.
- **Fix.** A lookup asks with `GetCommittedAttributes`, which waits for no holder and no refresh. Such attributes have no lease, so a `stat` asks
  again, without that lock. Lookups still wait until all nodes speak protocol 5.
- **Test.** `tests/cases/silent_holder_blocks_directory.py`, and `silent_holder_blocks_directory_of_open_file.py`, which also checks that the `stat` still waits.
