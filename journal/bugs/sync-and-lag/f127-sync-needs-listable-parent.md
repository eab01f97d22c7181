# F127: `sync FILE` needed a listable directory

Found by a model tester.

**Symptom.** It failed in a directory of mode 733.

**Cause.** The command sent its `ioctl` to the parent, which it opened for reading.

**Fix.** It uses the nearest readable ancestor on the same mount.

**Cost.** None.

**Test.** The case `sync_needs_listable_parent`.
