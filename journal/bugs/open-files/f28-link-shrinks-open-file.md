# `link` gave a writer the size of a remote version

Found by a model tester.

- **Symptom.** After `ln -L /proc/PID/fd/N`, a handle on its own version read short and wrote into the middle of its data.
- **Cause.** The reply to `link` always named the node with the inode's number, with the attributes of the visible
  version.
- **Fix.** It selects its node and attributes as a lookup does.
- **Cost.** None.
- **Test.** `link_shrinks_open_file.py`.
